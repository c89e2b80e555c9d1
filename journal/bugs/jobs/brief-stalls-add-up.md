# In waves, brief stalls of different workers add up (open)

Severity: minor. Open.

**Found by** a run on 200 machines, which took 100 s where the links need 54. See [the deep bed](../../deep-bed.md).

**How it shows.** In the simulator, each of eight workers stalls for 3 to 4 s at times of its own, for an eighth of the time. A job of 56 s
takes 95 to 103, where the stalls of any one worker explain 64. It commits.

**Cause.** Only as many waves are open as fit in memory. A stall that outlasts them stops all workers.

**Partly fixed.** Without barriers, [a sender keeps what a stalled receiver lacks](../../flow-of-runs.md) and goes on. The job now takes 77 to 83 s, and the test asks for 70.

**What is left,** from each link's bytes in a job of 83 s. The unluckiest worker stalls four times, which explains 72 s, and ends 10 s after most. A split cannot help, since nobody knows early who that will be.
After two stalls that overlapped, the healer made copies, and all links ran at half their rate for 10 s. That is probably the job making way for last copies.

**Test.** `OpenBug.BriefStallsOfDifferentWorkersDoNotAddUp` is expected to fail.

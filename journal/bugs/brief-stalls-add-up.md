# In waves, brief stalls of different workers add up (open)

**Found by** a run on 200 machines, which took 100 s where the links need 54. See [the deep bed](../deep-bed.md).

**How it shows.** In the simulator, each of eight workers stalls for 3 to 4 s at times of its own, for an eighth of the time. A job of 56 s
takes 95 to 103, where the stalls of any one worker explain 64. It commits.

**Cause.** Only as many waves are open as fit in memory. A stall that outlasts them stops all workers.

**Partly fixed.** Without barriers, [a sender keeps what a stalled receiver lacks](../flow-of-runs.md) and goes on. The job now takes 80 s, and the test asks for 70. What the rest is owed to has not been measured.

**Test.** `OpenBug.BriefStallsOfDifferentWorkersDoNotAddUp` is expected to fail.

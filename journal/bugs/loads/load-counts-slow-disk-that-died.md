# A load counted the copies on a slow disk that had just died

Severity: loss. Fixed in 0.5.0.

**Found by** a review of the manual's limits (by a model).

**How it showed.** In the simulator, a load was confirmed with two sound copies of three if the dead disk's last test had taken over 2 s. Disks often slow down before they die.

**Cause.** Such a disk's test [was waited for only a second](seal-ignores-a-refused-call.md), for fear that each repetition of a seal would begin a new test, and that none would end in time.

**Fix.** Every test is waited for. The fear came from reading and was mostly wrong, since a client doubles its patience after each round of the coordinators.

**Tests.** `AilingWorkers.ALoadCountsNoCopyOnASlowDiskThatHasJustDied` and `AilingWorkers.ARepeatedLoadCountsNoCopyOnADrainedDiskThatHasJustDied`.

**Cost.** Simulated seconds for a tiny load and for its repetition beside one slow disk, before and after the fix. Each is the worst of three seeds. A test makes about six calls.

| each call of the disk | load, 3 machines | repetition, 3 machines | load, 6 machines | repetition, 6 machines |
|---|---|---|---|---|
| 0.4 s | 21, 23 | 6, 16 | 2, 2 | 1, 3 |
| 0.7 s | 39, 43 | 26, 30 | 3, 3 | 1, 15 |
| 1.0 s | 77, 85 | 29, 103 | 4, 3 | 1, 16 |
| 1.4 s | 88, 101 | 98, 107 | 4, 4 | 1, 28 |
| 1.7 s | 182, fails | 104, fails | 5, 5 | 1, 10 |

In the last row a test takes over 10 s, so the disk counts as hanging. A load that cannot do without it now fails. The join of parts waits for the same tests as a repetition.

**What failed.** Waiting for all workers broke `Loading.JoinsShareTheirTestsOfASlowDisk`, whose slow disk is drained and holds nothing of the loads. So a drained worker is now tested only
if it is a listed holder, and a drain ends the delays. Testing only holders in all cases would need the parts' documents before the join's turn, once for each part that ends.

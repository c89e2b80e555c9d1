# A load counted the copies on a disk that had died seconds before

**Found by** a review of the journal's own limits (by a model).

**How it showed.** Such a load was confirmed with two sound copies, so that two more losses could destroy it.

**Cause.** Disks were tested only every 5 s.

**Still open.** A fix had the holders of a part test their disks before the seal, and its own test passed. It was taken back, because three tests of
waves then passed their bounds: `AWorkerThatMostOthersCannotReachLosesItsCells` (113 s for 96), `AReceiverAtTwoThirdsOfTheSpeedDoesNotSetThePace` (70.8 s for 70.2)
and `AHiccupCostsAboutItsLengthAndMarksNoWorker`. The fix does not touch jobs, so it probably only shifts the simulator's random choices. That would mean that the
engine misses those bounds in some seeds. This has not been traced, and must be before the fix comes back.

**Test.** `OpenBug.ALoadCountsNoCopyOnADiskThatHasJustDied` is expected to fail.

**Cost of that fix.** One call and one small synced write for each holder at each seal, and up to a second if a disk is busy. A disk that
hangs, and a worker that has just died, cannot be told from a busy one in that time, and would still count.

# A load counted the copies on a disk that had died seconds before

Severity: loss. Fixed in 0.5.0.

**Found by** a review of the journal's own limits (by a model).

**How it showed.** Such a load was confirmed with two sound copies, so that two more losses could destroy it.

**Cause.** Disks were tested only every 5 s.

**Fix.** The holders of a part test their disks before the seal. All workers do so before parts are joined, and before a repeated load is confirmed.

**Tests.** `AilingWorkers.ALoadCountsNoCopyOnADiskThatHasJustDied` and `LoadCopies.NeitherARepetitionNorALastPartCountsAHolderThatHasJustDied`.

**Cost.** One call and one small synced write for each of those workers, and up to a second if a disk is busy. A disk that
hung, and a worker that had just died, [counted until a later fix](seal-ignores-a-refused-call.md).

**What failed.** The fix was once taken back, because three tests of waves then passed their bounds. It had only shifted the simulator's random choices.
It came back unchanged once the waves were fixed.

# A load counted the copies on a disk that had died seconds before

**Found by** a review of the journal's own limits (by a model).

**How it showed.** Such a load was confirmed with two sound copies, so that two more losses could destroy it.

**Cause.** Disks were tested only every 5 s.

**Fix.** The holders of a part test their disks before it is sealed. Calls that come together share a test.

**Tests.** `AilingWorkers.ALoadCountsNoCopyOnADiskThatHasJustDied`.

**Cost.** One call and one small synced write for each holder at each seal, and up to a second if a disk is busy. A disk that
hangs, and a worker that has just died, cannot be told from a busy one in that time, and still count. Commits do not test disks.

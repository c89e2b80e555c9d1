# One small disk stopped jobs and loads

Severity: failure. Fixed in 0.3.0.

**Found by** the simulator, after two fixes met: [no-room-to-rebuild](no-room-to-rebuild.md) and
[job-gives-way-for-its-document](../jobs/job-gives-way-for-its-document.md).

**How it showed.** Beside one small disk, jobs stayed queued and a load failed, although two large disks were nearly
empty.

**Cause.** All that was free on the small disk was kept for the loss of both large ones. Every load needs that disk for
its third copy, and so does every epoch's document. The rule that keeps less applied only once the epochs had outgrown
the whole disk, which they now never did. I first guessed that segments had filled it.

**Fix.** No room is kept for the loss of a further machine whose disk is over four times as large as all that would
remain. A document may use room that is kept for rebuilds.

**Test.** `Losses.TheRoomForRebuildsBesideASmallDiskStopsNoJobAndNoLoad`, which now also loads after each job.

**Cost.** If all the large machines of such a cluster are lost, epochs without spares may wait for new workers.

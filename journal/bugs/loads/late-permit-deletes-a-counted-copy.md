# A permit that came late could delete a copy that another load counted

Severity: loss. Fixed in 0.5.0.

**Found by** an independent tester (a model), by reading [the fix that gives surplus copies back](pauses-fill-a-piped-loads-disks.md). It was never seen on real processes, and no release had that code.

**Cause.** A receipt revokes the permit to delete. But the coordinator handed the load a permit that the worker had not confirmed. If that reached the worker after another load's receipt, it was valid again.

**Fix.** If the worker does not confirm a permit, the load gets one that is void, and begins again.

**Test.** `LoadCopies.APermitThatCameLateDeletesNothing`, which fails with the fix taken out. It shows that such a permit is void, not the whole race.

**Cost.** Two more requests after a worker has been silent.

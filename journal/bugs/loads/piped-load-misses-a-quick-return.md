# A piped load is not mended for a holder that is back at once with an old disk

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** After three of those, the load failed.

**Cause.** It looks only for holders that are absent.

**Fix.** A grant now gives each worker's state. A holder whose state differs from that in its receipt checks its copy, fetches it again if need be, and signs anew. That covers damage that a live worker finds, too.

**Tests.** `test_a_holder_that_is_back_at_once_with_an_old_disk_gets_its_copies_again` and `LoadCopies.APipeOutlastsAnOldDiskOfEachHolderInTurn`.

**Cost.** After a restart, a worker reads the blocks of such a load once more, four at a time.

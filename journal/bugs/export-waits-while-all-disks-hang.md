# An export waits without end while all disks hang (open)

**Found by** a review of the project's known limits (by a model).

**How it shows.** The only worker's disk hangs. `eshuf health` says so, but `eshuf export` is still waiting after its patience of 120 s.

**Cause.** `ExportRun::Ask` gives a worker up only if it is *stuck*, and none is while all disks hang. The patience is checked only between calls.

**Not fixed,** and no fix has been tried.

**Test.** `test_an_export_ends_while_all_disks_hang` is expected to fail.

# A stray file stopped reclaiming

Severity: minor. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** With a file such as `.nfs0001` in an upload's folder, the worker kept all blocks of a refused load.

**Cause.** The file was listed as a blob, and the request to delete stopped at its name.

**Fix.** Names that no blob can have are not listed.

**Test.** `Blobs.AStrayFileIsNoBlob`.

**Cost.** None.

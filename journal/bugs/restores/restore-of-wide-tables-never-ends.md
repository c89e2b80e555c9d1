# The restore of hundreds of wide tables never ended

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** With 250 headers of 400 kB, `restore` failed with "etcd has no quorum" each time, and the cluster took no change meanwhile. It came to light once [such a backup could be written](../metadata/wide-tables-stop-rejoin-and-backup.md).

**Cause.** The last step listed all pieces of wide values, 300 MB, in one page, only to delete them.

**Fix.** It deletes them 16 at a time.

**Test.** `CatalogTest.ARestoreNeverListsAllItsPiecesAtOnce`.

**Cost.** Nothing.

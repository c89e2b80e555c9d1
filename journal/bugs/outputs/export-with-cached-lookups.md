# An export failed on a worker that remembered its folder as missing

Severity: failure. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** After `rm -rf OUT` on a worker's machine, an export to OUT failed with "No such file or directory".

**Cause.** NFS and FUSE remember a missing name for a while, and that error ended the export.

**Fix.** The shard goes to another worker, and this one is asked again until the export's patience ends.

**Test.** `test_an_export_waits_for_workers_that_do_not_see_its_folder_yet`.

**Cost.** If no worker shares the folder, the export says so only after 120 s.

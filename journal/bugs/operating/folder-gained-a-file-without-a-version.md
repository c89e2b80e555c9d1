# A worker's folder gained a file without a new version

Severity: minor. Fixed in 0.3.0.

**Found by** a developer (a model), reading the rules for stored formats.

**How it showed.** The file `finished` was added to version 3 after that had been released. The earlier program would start on such
a folder, and could restore a job that the file lists. The next upgrade would then remove that job. This was reasoned, not run.

**Fix.** The folder is now at version 4. A worker whose disk takes no write starts all the same, from version 2 on, since the blobs
have not changed: otherwise the upgrade would have cost its copies. The register in a backup is a new key of etcd, and needs no version.
An earlier program that restores it leaves it in the catalog, so a backup leaves that stale one out.

**Tests.** `tests/cluster/test_stored.py` on `format-4.tar.xz`, which has a job that was removed after its backup, and
`test_a_worker_that_cannot_raise_its_folders_version_still_serves`. A cluster and a backup that the last program of version 3 wrote
passed the same tests once, and are not kept, since `0.3.0.tar.xz` has that format.

**Cost.** Going back needs copied folders, as after any upgrade.

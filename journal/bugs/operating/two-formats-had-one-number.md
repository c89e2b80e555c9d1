# Two stored formats had one number

Severity: leak. Fixed in 0.6.0.

**Found by** an independent tester (a model), before the change had landed.

**How it showed.** The program of 1cf1e45f started on folders that newer code had used. An address that a restore had ended worked again, and `--keep-last` removed another run's epoch. Processes of both also talked to each other.

**Cause.** The fixes had added fields, keys and messages, and I had judged that an older program could ignore them. It can parse them, but it then undoes what they record. [That had happened before](folder-gained-a-file-without-a-version.md).

**Fix.** Folders are at version 8, settings at 4 and the protocol at 8. Going back now needs the copied folders, as between any two releases.

**Test.** `test_a_stored_cluster_opens_whole` checks that the versions are raised. No test runs the older program, which the tester's script does.

# After a loss of the metadata, `backup` replaced a good file that had teams but no datasets

Severity: loss. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** The nightly backup exited 0 and left a file of one entry. All teams and tokens were gone.

**Cause.** The guard compared only datasets and jobs. Its clause for an empty backup was dead, since every backup now lists the workers.

**Fix.** It also refuses if the cluster has never heard of a token of the earlier file. For a file of 0.2.0, which deleted revoked tokens, a token
that is in force in both excuses that. At first it did for every file, and a tester (a model) lost a newer team that way.

**Test.** `test_lost_metadata_replaces_no_backup_that_has_only_teams` in `tests/faults/test_restore.py`.

**Cost.** If 0.2.0 revoked all the tokens of the earlier file, that file must be moved away once.

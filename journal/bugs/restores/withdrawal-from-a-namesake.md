# A restore undid a withdrawal from a dataset or team that had been added again

Severity: leak. Fixed in 0.5.0.

**Found by** an independent tester (a model), in [an earlier fix](withdrawal-between-two-restores.md).

**How it showed.** An older backup was restored, which lacked a dataset. That was added again, and `unshare` succeeded. After the restore of a newer backup, the share was back. A team's roots came back likewise.

**Cause.** Sweeps went by the id of the dataset or team, and the newer backup has another.

**Fix.** They go by name. A new team's roots therefore pass the sweeps so far, `restore --afresh` hears the workers before it returns, and a removed dataset makes no sweep, since another may have its name.

**Tests.** `test_a_withdrawal_from_a_namesake_ends_what_a_newer_backup_has` and `test_a_team_that_is_added_afresh_keeps_what_its_namesake_lost`.

**Cost.** `team add` takes one more read of etcd.

**Open.** `restore --afresh` cannot wait for workers that it does not know. If all that have a sweep are off then, and the same names get a grant before one is back, that grant ends and must be given again.
`test_a_worker_that_missed_a_fresh_start_ends_no_new_root` is expected to fail. A random id for each fresh start, as part of the sweeps' text, should cure it, but has not been tried.

# A backup replaced the only one that had a confirmed dataset

Severity: loss. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** After the restore of a backup that was taken during a load, the scheduled backup overwrote the later one.

**Cause.** The check compared ids, and the upload already had the dataset's.

**Fix.** `backup` also refuses if the file has a dataset, a part or an epoch that the cluster has as unfinished.

**Tests.** `test_a_backup_replaces_none_in_which_more_had_finished`.

**Cost.** None.

**Left.** `orphans` does not list such an upload, which `dataset list` shows as unfinished.

# A restore gave a removed dataset to new jobs

Severity: wrong answer. Fixed in 0.4.0.

**Found by** independent testers (models).

**How it showed.** A dataset was replaced after a backup, and an older epoch kept its data. After the restore, new jobs on that name got the
removed records, and `health` passed.

**Cause.** Only etcd knew of the removal. A restore [removes only jobs again](restore-revives-epoch.md), since they can be made again.

**A fix that failed.** A restore removed each dataset that most machines knew as removed. I took a majority for proof, but it lost data in two ways:
[after an older backup](old-backup-deletes-kept-dataset.md), and [after a lost removal](restore-deletes-dataset-for-lost-removal.md).
The workers' word does not say who still needs the data, nor whether the removal held.

**Fix.** A removal is noted in [the list of revocations](../../ending-access.md#after-a-restore), and a dataset that comes back is *withheld*: it keeps
its data and its epochs, but gets no new job until `dataset rm` or `dataset keep`. That step can be undone, so one worker's word is enough.

**Not taken.** Looking the mark up at each submission needs no field, but a job of 3,000 datasets would have 6,000 conditions, and a transaction
takes 4,096. A random id for each `keep`, as grants have, fails when a dataset is removed under an older backup and then a newer one is restored.
So the marks are numbered.

**Tests.** `test_a_restore_gives_no_new_job_a_dataset_that_was_replaced` and the next, in `tests/faults/test_restore.py`.

**Cost.** `dataset rm` asks every worker, and adds 64 bytes to the list for good.

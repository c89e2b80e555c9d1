# A restore brought back a removed dataset

**Found by** an independent tester (a model).

**How it showed.** Two datasets were removed after a backup, and an epoch kept one of them. After the restore both were listed.
The kept one took new jobs. The other's blocks were gone, so its jobs failed, and `health` failed for good.

**Cause.** A restore [removed only jobs again](bug-restore-revives-epoch.md). And a dataset that a job keeps is no finished owner.

**Fix.** `dataset rm` tells the workers before it answers, under the inverse of the dataset's id. Before a restore ends, it removes
each dataset that most of the answering machines know as removed or finished. One machine is not enough, since a dataset cannot be
made again, and [a folder may be of another history](bug-abandoned-folder-removes-jobs.md).

**Not taken.** A mark in the list of revocations spreads from one folder to all, so one stray folder could have cost a dataset.

**Test.** `test_a_restore_brings_back_no_dataset_whose_removal_most_machines_know` in `tests/operating/test_revoking.py`.

**Cost.** `dataset rm` waits for each worker to sync a small file, for at most 1 s. That file grows by up to 16 bytes for each.

**Limits.** The dataset comes back if half of the machines were emptied, or were down at `dataset rm` while a job keeps it.

# Restoring an older backup deleted a dataset that a newer backup's epoch needed

Severity: loss. Fixed in 0.3.0.

**Found by** an independent tester (a model), in the fix that [kept removed datasets away](restore-revives-dataset.md).

**How it showed.** Monday's backup has a dataset. Then an epoch is made of it, the dataset is removed, and Tuesday's backup is taken.
Restoring Monday's deleted the dataset's blocks. After Tuesday's, the epoch could not be rebuilt, and one lost worker lost records.

**Cause.** The restore removed the dataset again. Monday's backup has no job that keeps it, so its data was freed.

**Fix.** That change is undone: a restore removes no dataset.

**Test.** `test_an_old_backup_leaves_the_dataset_that_a_later_epoch_keeps` in `tests/faults/test_restore.py`.

**Cost.** Removed datasets are listed again after a restore, [as withheld](restore-revives-dataset.md).

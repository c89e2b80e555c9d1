# A restore deleted a live dataset, for a removal that the cluster had lost

Severity: loss. Fixed in 0.3.0.

**Found by** an independent tester (a model), in the fix that [kept removed datasets away](restore-revives-dataset.md).

**How it showed.** The metadata went on from one member that had missed a `dataset rm`, so the dataset was back, and its team used it.
Restoring any later backup deleted it.

**Cause.** The workers kept their note of the removal for ever, and only a restore read it.

**Fix.** That change is undone: a restore removes no dataset. Notes that workers already have are never asked for.

**Test.** `test_a_restore_keeps_a_dataset_whose_removal_was_lost` in `tests/faults/test_restore.py`.

**Cost.** Removed datasets are listed again after a restore, [as withheld](restore-revives-dataset.md).

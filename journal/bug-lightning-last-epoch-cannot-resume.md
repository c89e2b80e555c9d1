# Under Lightning, a run cut short in its last epoch asks for an epoch too many

**Found by** an independent tester (a model).

**How it showed.** From a checkpoint saved after `fit`, `train_dataloader` was called with `current_epoch ==
max_epochs`, and found no folder.

**Cause.** The epoch is corrected only once Lightning has made a loader. The other tests' model hid this by capping the
number.

**Still open.** No fix has been tried. `ModelCheckpoint`'s file of the same run resumes.

**Test.** `test_lightning_asks_for_no_epoch_after_the_last`, expected to fail.

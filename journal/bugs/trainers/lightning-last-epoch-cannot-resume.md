# Under Lightning, a run cut short in its last epoch asked for an epoch too many

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** From a checkpoint saved after `fit`, `train_dataloader` was called with `current_epoch ==
max_epochs`, and found no folder.

**Cause.** The epoch was corrected only once Lightning had made a loader. The other tests' model hid this by capping the
number.

**Fix.** No code of eshuf runs before that call, so the count is corrected when the checkpoint is saved. The test showed
a second fault: a resumed run with nothing to do never loaded the state, and so saved position 0. It now loads at once.

**Test.** `test_lightning_asks_for_no_epoch_after_the_last`.

**Cost.** Older checkpoints still ask for that loader. So does a finished run, as with any loader: to correct it too
would make a run that is extended ask for an old epoch, which may be gone.

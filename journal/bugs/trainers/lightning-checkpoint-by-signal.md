# Under Lightning, a checkpoint from a signal could repeat an epoch or add a batch

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model), who saw the first case in the code. The developer (a model) then saved
checkpoints at random lines of eshuf and of Lightning's loops, and found the second.

**How it showed.** A checkpoint from within `set_epoch` repeated the last epoch, or with several loaders skipped most of the
next. One from just after an epoch's last batch gave one more batch, past `limit_train_batches` or from a loader that cycles.

**Cause.** `set_epoch` cleared the position before it changed the number, and Lightning calls it for one loader after
another. A resumed Lightning run without validation asks for a batch before it checks whether the epoch is over.

**Fix.** Position and number change in one statement, and only states of one epoch count. After a last batch, the resume
tells Lightning's fetcher that it is done.

**Test.** `test_a_signal_never_finds_an_epochs_number_with_anothers_position` and
`test_lightning_gives_no_batch_past_its_limit_after_an_interrupt`.

A checkpoint from within an optimizer's step, before Lightning counts it, repeats that step. Nothing in it says how far the
step had come.

# Lightning resumed in the wrong place

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model), and with `estimated_stepping_batches` an independent audit (by a model).

**How it showed.** Batches were lost or repeated with `estimated_stepping_batches`, another batch size, `max_time`,
`max_steps`, a checkpoint at an epoch's start, and a second resume.

**Cause.** Lightning infers the place from its counters, which are ambiguous or drift. It then does not load the state,
or ends the epoch by its old count. The loader also dropped an unfinished state when Lightning named the next epoch.

**Fix.** The loader finds Lightning's fit loop on the stack, and sets the counters from its state. A batch that was
fetched and not trained on is given again.

**Test.** `test_lightning_resumes_twice_from_any_hook` and `test_lightning_finishes_an_epoch_that_was_stopped`.

**Cost.** It rests on private attributes of Lightning 2.6. After early stopping, a resumed run finishes that epoch
first.

Raising an error was no way out: in most of these cases the loader is never told of the checkpoint. A callback would
have left existing programs wrong. The first version left a state unused when Lightning resumed with validation only,
and it emptied the next epoch. It also took `current_epoch` for the count of processed epochs. The matrix found both.

# The trial of packed rows refused sound runs

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** A `collate_fn` for the rows' length crashed on the trial's short rows, and a mask that `compute_loss` builds was refused as mixing. No release had it.

**Cause.** The trial had a shape of its own, and left out the trainer's code.

**Fix.** It has the real shape, and [goes through that code](../../packed-records.md#through-the-trainers-own-code). A trial that cannot run gives a warning.

**Test.** `test_other_ways_to_keep_records_apart_train_as_the_default_does`, `test_a_collate_fn_that_takes_only_real_rows_trains_with_a_warning`.

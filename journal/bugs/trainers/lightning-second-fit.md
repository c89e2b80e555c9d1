# A second `fit` leaves out the rest of an epoch, with any loader

Severity: wrong answer. Fixed in 0.5.0.

**Found by** the developer (a model), from an earlier report.

**How it shows.** After `max_steps=7` with epochs of five batches, a second `fit` of the same trainer begins with the third
epoch. A loader over a plain list gives exactly the same batches.

**Cause.** Lightning counts an epoch that was cut short as complete.

**Not fixed.** A second `fit` is also how programs go on to other data, so to finish the old epoch, or to refuse, would
break programs that work. With `ckpt_path` it is a resume, and right.

**Test.** `test_a_second_fit_leaves_out_the_rest_of_an_epoch_with_any_loader`.
`test_lightning_saves_the_place_of_its_latest_fit` tests the safe way.

## Later

A review (by a model) counted this as a bug. A second `fit` now resumes from the callback's place in memory. If it was given other data and
reloads no loaders, it begins the next epoch as before. If it reloads and gets another epoch, it raises an error, since a `train_dataloader`
that takes the next of a series would lose the rest. The tests are those named `test_a_second_fit_*`.

# A second `fit` leaves out the rest of an epoch, with any loader

**Found by** the developer (a model), from an earlier report.

**How it shows.** After `max_steps=7` with epochs of five batches, a second `fit` of the same trainer begins with the third
epoch. A loader over a plain list gives exactly the same batches.

**Cause.** Lightning counts an epoch that was cut short as complete.

**Not fixed.** A second `fit` is also how programs go on to other data, so to finish the old epoch, or to refuse, would
break programs that work. With `ckpt_path` it is a resume, and right.

**Test.** `test_a_second_fit_leaves_out_the_rest_of_an_epoch_with_any_loader`.
`test_lightning_saves_the_place_of_its_latest_fit` tests the safe way.

# A save before the first `set_epoch` skips passes

**Found by** an independent tester (a model). It is open.

**How it shows.** A run makes the passes 0 to 2 over a folder of epoch 3, and saves at step 0, before `set_epoch`. The resume begins at 3, and trains on nothing.

**Cause.** No pass has a number yet, so the bookmark saves the folder's.

**Why it stays.** To save 0 would send back a run over folders that was begun by hand at a later one, and to refuse would hit every save at step 0 of such a run. Neither was built.

**Test.** `test_a_save_before_the_first_set_epoch_skips_no_pass`, which is expected to fail.

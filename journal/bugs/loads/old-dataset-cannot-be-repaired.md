# A damaged dataset of 0.2.0 could not be repaired

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** The repeated load was silent for two minutes, failed with a false cause, and repaired nothing.

**Cause.** Such a dataset has no hash of its order, so the load first read all stored blocks to compare it, the lost
ones too.

**Fix.** It makes the lost blocks first, each checked against its own digests, and reads back only the others.

**Test.** `test_a_repeated_load_repairs_a_dataset_of_0_2_0`.

# A second `fit` loaded the old state into a loader of other data

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model), in the first version of [the new design](../../a-trainers-place.md).

**How it showed.** With stateful loaders it failed, or skipped the new data's first records. Its checkpoints also reloaded out of turn.

**Cause.** Lightning loads such a state before the callback sees the loader. The epoch from which reloads count was lost after each batch.

**Fix.** Without reloads, such a `fit` begins the next epoch, and is refused if it has the same data. Loaders that are not eshuf's are left alone. The epoch is kept.

**Test.** `test_a_second_fit_of_a_stateful_loader_skips_nothing_of_its_data` and `test_reloads_keep_their_turn_in_the_resume_of_a_second_fit`.

# Under Lightning, two training loaders lost records when a resume had a larger batch

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** `train_dataloader` gave two `EpochLoader`s. The run stopped after 40 of 100 batches of 10, and resumed with batches
of 20. The epoch ended after 600 of 1,000 records, with no error.

**Cause.** Lightning's count of done batches was converted to the new size only for a single loader. With two, the old count met the
new, smaller number of batches.

**Fix.** The count follows the loader that ends the epoch: the longest, or under `min_size` the shortest. That is right only if all
loaders changed by one factor, so a state now holds its batch `size`, and any other change is refused. A state without `size` is taken
to have changed evenly.

**Tests.** `test_lightning_resumes_two_loaders_with_another_batch_size` and
`test_lightning_refuses_another_batch_size_for_one_of_two_loaders` in `tests/trainers/test_resume_after_faults.py`.

**Cost.** An uneven change of sizes must wait for the end of an epoch.

**Wrong guess.** A rule without the saved size, which would lengthen the epoch until every loader had ended, cannot tell a loader that
has cycled from one that has become shorter. The first test stopped too near the epoch's end to fail.

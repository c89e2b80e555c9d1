# A later stage with `mixture` took part of a changed dataset

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model), in [the fix before](later-stage-misses-changed-data.md).

**How it showed.** A stage took a quarter of a dataset, which was then loaded again with one more record. The next stage had the match and a `mixture` whose earlier entries lacked that dataset. 52 of 470 records came twice, without an error.

**Cause.** A stage with `mixture` compared only the datasets of its past epochs, on the wrong guess that those name all that the run has used.

**Fix.** Each epoch's plan gets the check of other stages, for the datasets that it is the first to take. So new data may still be taken whole, and after that in part.

**Test.** `test_a_mixture_whose_past_lacks_a_changed_dataset_takes_no_part_of_it` and the one after it.

**Cost.** The refusal comes at the epoch that takes the dataset, not when the stage begins, since a function's mixtures are not known ahead.

# A lower number of a pass skipped the resumed epoch

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model), in the first version of [the new design](../../a-trainers-place.md).

**How it showed.** A program that numbered its passes with `enumerate`, or by `bookmark.epoch` over one folder, resumed with 100 of 180 records.

**Cause.** Every pass below the saved one had become empty, and `bookmark.epoch` never gave the pass.

**Fix.** A place has the lowest number of its epoch. Only passes from there on are empty, and only within `epochs` or with a
`Bookmark`. Any other lower number gets the state, as in 0.4.0. A bookmark gives the pass if the folders do not have the numbers that the run counts by.
A program that counts anew within such an epoch still cannot be told from one that repeats its passes.

**Test.** `test_a_run_that_counts_its_passes_anew_resumes_in_the_first` and `test_a_bookmark_counts_the_passes_over_one_folder`.

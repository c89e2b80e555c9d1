# An inherited holdout by content went by row numbers

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** An epoch `--after` a job with such a holdout took a filtered table with pandas' row numbers, and trained on 81 texts of the validation set.
Row numbers in a second level of the index passed too.

**Cause.** The check looked at the request's flags, and knew only level 0.

**Fix.** It covers the inherited holdout and every unnamed level. A recipe is not checked, so that it still makes its epoch.

**What failed.** At first it also refused the sources that the run already had, so a run of 0.4.0 could make no takedown. The next tester found that. Only new sources are checked.

**Test.** The first three in `tests/parquet/test_parquet_rewritten.py`.

**Not changed.** The tester also showed it with the unnamed first column that pandas gives a CSV file. That column is in plain sight, and the manual has always said that records must not hold their
numbers. A refusal would force a running job onto another holdout, which is the very harm. A sentence that seemed to promise one now says Parquet.

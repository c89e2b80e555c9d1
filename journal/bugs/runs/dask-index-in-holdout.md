# Dask's row numbers made a holdout by content go by position

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** By reading: only pandas' name for the column of row numbers was refused.

**Cause.** Dask calls it `__null_dask_index__`.

**Fix.** Both names are refused.

**Test.** `test_row_numbers_allow_no_holdout_by_content`.

**Cost.** Such files need `--columns` without that column.

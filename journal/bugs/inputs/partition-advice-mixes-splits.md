# The advice for a partition mixed the test split into training

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** `'t/day=1/data/train*'` was refused with the advice to give `'t/day[=]1/data/'`, which read the test split too, with exit status 0.

**Cause.** The advice named the input's folder and not the input. And its brackets made a glob of that folder, whose splits are not checked.

**Fix.** The advice keeps all of the input. Splits are now checked [however the files are named](../../one-set.md).

**Test.** `test_the_advice_for_a_partition_takes_in_no_other_split` in `tests/parquet/test_parquet_files.py`.

**Cost.** Nothing.

# A partition's column was lost if the files lay in a subfolder

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** `shuffle t/*/train`, on `t/label=spam/train/` and `t/label=ham/train/`, wrote rows without `label`, and
`audit` passed. The quoted glob kept the column.

**Cause.** The search for a table's top went up from an input only through `key=value` folders, and so stopped at `train/`.

**Fix.** It also passes one folder that is named as a split. An input such as `t/day=1/data` is refused if another `day=` lies
beside `day=1`, or above another input. To take every `key=value` of a path, as DuckDB does, would have given a column to all
data under a folder such as `user=al`.

The first fix made a column of any key in which the inputs differed. A second tester (a model) showed that the same sources
then had other columns on one machine than as datasets or parts.

**Test.** `test_a_partition_above_the_splits_is_a_column` and the three tests after it in
`tests/parquet/test_parquet_files.py`.

**Cost.** The splits of partitions get a column that they did not have, so their manifest and their holdout by content change. A table in
one of several folders such as `version=3` needs `--format parquet`.

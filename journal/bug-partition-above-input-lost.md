# A partition's column was lost if the files lay in a subfolder

**Found by** an independent tester (a model).

**How it showed.** `shuffle t/*/train`, on `t/label=spam/train/` and `t/label=ham/train/`, wrote rows without `label`, and
`audit` passed. The quoted glob kept the column.

**Cause.** The search for a table's top went up from an input only through `key=value` folders, and so stopped at `train/`.

**Fix.** It also passes one folder that is named as a split, and goes up to any key in whose value the inputs differ. To
take every `key=value` of a path, as DuckDB does, would have given a column to all data under a folder such as `user=al`.
A single input such as `t/day=1/data` is refused if another `day=` lies beside `day=1`. A column that depended on such
neighbours would have given the same files different rows over time.

**Test.** `test_a_partition_above_the_inputs_is_a_column_if_they_differ_in_it` and the two tests after it in
`tests/parquet/test_parquet_files.py`.

**Cost.** Such inputs get a column that they did not have, so their manifest and their holdout by content change. A table in
one of several folders such as `version=3` needs `--format parquet`.

# A partition's column was lost if the files lay in a subfolder

**Found by** an independent tester (a model).

**How it showed.** `shuffle t/*/train`, on `t/label=spam/train/` and `t/label=ham/train/`, wrote rows without `label`, and
`audit` passed. The quoted glob kept the column.

**Cause.** The search for a table's top went up from an input only through `key=value` folders, and so stopped at `train/`.

**Fix.** It also passes one folder that is named as a split, and goes up to any key in whose value the inputs differ. To
take every `key=value` of a path, as DuckDB does, would have given a column to all data under a folder such as `user=al`.

**Test.** `test_a_partition_above_the_inputs_is_a_column_if_they_differ_in_it` and
`test_the_split_of_one_partition_keeps_its_column` in `tests/parquet/test_parquet_files.py`.

**Cost.** Such inputs get a column that they did not have, so their manifest and their holdout by content change. A single
input such as `t/day=1/data` cannot be told from a table in a folder of that name, and still gets none, also as a part.

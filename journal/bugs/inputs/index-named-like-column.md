# A Parquet column became the index

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A frame had a range index and a column, both named `id`. From the shards, pandas read that column as
the index.

**Cause.** The range could not become a column of that name, but the metadata still named it as the index.

**Fix.** Such a range is dropped, as an unnamed one is.

**Test.** `test_a_range_index_with_the_name_of_a_column_leaves_that_a_column` in
`tests/parquet/test_parquet_schemas.py`.

**Cost.** Nothing that users notice.

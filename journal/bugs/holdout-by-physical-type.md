# A holdout by content moves when another tool rewrites Parquet

**Found by** an independent tester (a model).

**How it showed.** DuckDB compacted a file of pyarrow's that had a `decimal(10, 2)`. The tables were equal, but 463 of 509 validation rows were then trained
on. The same happened when INT96 times became INT64.

**Cause.** The hash is of eshuf's encoding of the row, which holds physical values, and Parquet has several physical types for those two.

**Fix.** None yet. Hashing one canonical form would itself move the holdout of every run on the other form, and workers without Arrow cannot
tell the columns apart. Refusing such columns would stop sound runs. So it needs a new kind of holdout beside the old one.

**Test.** `test_a_holdout_by_content_outlasts_another_writer` is expected to fail.

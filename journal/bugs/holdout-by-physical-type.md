# A holdout by content moves when another tool rewrites Parquet

**Found by** an independent tester (a model).

**How it showed.** DuckDB compacted a file of pyarrow's that had a `decimal(10, 2)`. The tables were equal, but 463 of 509 validation rows were then trained
on. The same happened when INT96 times became INT64.

**Cause.** The hash is of eshuf's encoding of the row, which holds physical values, and Parquet has several physical types for those two.

**Fix.** None is possible for `--holdout-by content`. Take equal tables A and B in two physical types. 0.3.0 and 0.4.0 hold out different rows of them, and a released request
must keep its records. So the same request cannot hold out the same rows of both: one canonical form would itself move the holdout of every run on the other form.
Refusing one form would make its runs rewrite their files, which moves their holdouts too. A request sees only its own files, so it cannot tell that they were rewritten,
except with `--after`, which refuses a known source with other records. A third kind of holdout could go by values, but it would be a feature, and would leave this kind as it is.
The manual said that values alone decide, and now names the types.

**Test.** `test_a_holdout_by_content_outlasts_another_writer` is expected to fail.

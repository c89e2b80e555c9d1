# pandas could not read shards that were partitioned by an `Int64` column

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** `pandas.read_parquet` raised an error on each shard.

**Cause.** A partition becomes a column of text, but the note of pandas still gave it the type that it had in the frame.

**Fix.** The note calls such a column text. Types that pandas ignores, such as `int64`, stay, so that a repeated load still matches a stored dataset.

**Test.** `test_pandas_reads_a_partition_of_any_type_as_text` in `tests/parquet/test_parquet_schemas.py`.

**Cost.** Such shards have other metadata. Their manifest is the same. pandas used to turn `int64[pyarrow]` back into numbers, and now reads text.

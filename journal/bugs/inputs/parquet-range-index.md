# Every Parquet row got another row's id

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** pandas read the shards with the range index of the input, so ids stood beside the wrong rows.

**Cause.** pandas keeps a range index only in the metadata, which was copied.

**Fix.** A named range index becomes a column, and an unnamed one is dropped. See
[parquet-schemas.md](../../parquet-schemas.md).

**Test.** `test_a_named_range_index_stays_with_its_rows` in `tests/parquet/test_parquet_schemas.py`.

**Cost.** The rows have one more column.

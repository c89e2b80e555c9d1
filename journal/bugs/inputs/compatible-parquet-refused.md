# Parquet files that pyarrow reads together were refused

Severity: failure. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** Files were refused for another order of columns, a required field or a column of only nulls.

**Cause.** A row's bytes depended on how its columns were declared, so schemas had to be equal.

**Fix.** Rows have an encoding that depends on their values alone, and schemas are joined. See
[parquet-schemas.md](../../parquet-schemas.md).

**Test.** `test_equal_rows_have_equal_bytes_however_they_were_declared` in `tests/parquet/test_parquet_schemas.py`.

**Cost.** Manifests of Parquet change, and Parquet datasets of 0.2.0 cannot be mixed with new ones.

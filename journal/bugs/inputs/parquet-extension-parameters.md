# Tensors changed their shape in Parquet

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** With files of 2x3 and 3x2 tensors, all came out in the first file's shape.

**Cause.** Columns were compared by their stored types alone.

**Fix.** An extension type and its parameters belong to the column, and files that differ in them are refused. See
[parquet-schemas.md](../../parquet-schemas.md).

**Test.** `test_extension_types_must_agree` in `tests/parquet/test_parquet_schemas.py`.

**Cost.** Nothing that users notice.

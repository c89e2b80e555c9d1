# `verify` failed a correct Parquet shard of one row

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** The only row had a null struct, and was called larger than the limit.

**Cause.** The limit was the shard's own size, but reading a row needs room for the leaves that it then leaves out.

**Fix.** The limit allows for them.

**Test.** `test_a_shard_may_have_only_one_row_of_nulls` in `tests/parquet/test_parquet_schemas.py`.

**Cost.** Nothing that users notice.

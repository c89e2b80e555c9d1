# Categories had other codes in each shard

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** The same category had different codes in different shards. Nested categories passed `verify` and
could not be read.

**Cause.** Each row group listed categories in the order in which it met them.

**Fix.** Every row group lists all categories in the input's order. Nested and very long lists become plain columns. See
[parquet-schemas.md](../../parquet-schemas.md).

**Test.** `test_every_row_group_has_all_the_categories_in_their_order` and
`test_categories_that_cannot_have_one_list_of_codes_become_plain` in `tests/parquet/test_parquet_schemas.py`.

**Cost.** Up to 256 KiB for each such column in each row group.

# Time zones are joined, and list views become lists

**Found by** an independent tester (a model).

**How it showed.** Files of two time zones were joined under the first one, so the instants were right but local dates changed. `list_view` became `list`.

**Cause.** A field's meaning leaves out the zone, and the shards' schema knows no views.

**Fix.** None yet. Meanings are stored in datasets' headers, so a longer one must still join with those of stored datasets.

**Test.** Two tests in `tests/parquet/test_parquet_rewritten.py` are expected to fail.

# A Parquet export that 0.2.0 made from pandas' files could not be finished or repeated

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** The job was refused for its own folder, as having "perhaps another schema".

**Cause.** A shard's schema was read as an input's is, which rewrites the note of pandas. An epoch of 0.2.0 keeps that note as it
was, so the two never matched.

**Fix.** For such an epoch, the shard's schema is compared as it stands.

**Test.** `test_an_export_of_0_2_0_from_pandas_is_taken_up` in `tests/parquet/test_parquet_stored.py`, on folders that 0.2.0 wrote.

**Cost.** Nothing.

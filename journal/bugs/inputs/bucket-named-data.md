# No Parquet could be read from a bucket named `data`

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** The manual's own `s3://data/web/` failed with `s3://metadata/: NoSuchBucket`.

**Cause.** Iceberg keeps its log in `metadata` beside a folder `data`, and a bucket passed for such a folder.

**Fix.** It does not.

**Test.** The first in `tests/s3/test_s3_names.py`.

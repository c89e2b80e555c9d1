# `shuffle --after` took every object in S3 for a moved file

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** A new source with a `part-00000.txt` of its own was refused as a changed dataset.

**Cause.** The local file system was asked whether the URL exists.

**Fix.** A URL means the same on every machine, so it never counts as moved.

**Test.** The second in `tests/s3/test_s3_names.py`.

# A read through fsspec gave up at one 503

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** So it did at a 429, a dropped connection or a cut body.

**Cause.** aiohttp's errors are none of Python's own.

**Fix.** They are tried again, by the same table of statuses as for S3.

**Test.** `test_a_read_outlasts_a_passing_error`.

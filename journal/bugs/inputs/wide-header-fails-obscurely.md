# A wide CSV header failed obscurely

Severity: minor. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** A header of 700 kB gave "a transaction holds more than 1 MiB", and left an upload.

**Cause.** Only Parquet schemas were checked for size.

**Fix.** All headers are, before anything is sent.

**Test.** `test_a_header_that_is_too_wide_is_refused_by_name`.

**Cost.** None.

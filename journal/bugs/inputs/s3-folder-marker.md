# An object that marks a folder in S3 was read as a file

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** With an empty object `web` beside `web/...`, `s3://BUCKET/web` gave an epoch of no records. Markers
inside a folder, such as `day=1_$folder$`, had it refused for mixed formats.

**Cause.** Only names that end with a slash were known as markers, and an object of the given name always won.

**Fix.** An empty object is a marker if other keys lie below it, or if its name ends with `_$folder$`.

**Test.** `tests/local/test_s3_markers.py`.

**Cost.** An empty object that is named by itself costs a listing, which the credentials must allow.

# Parquet and zstd shards have other bytes under another version of a library (open)

Severity: minor. Open.

**Found by** an independent audit (by a model), through [a late worker with another zstd](export-with-two-zstd-versions.md).

**How it shows.** The same seed gives the same records and manifest, but files with other checksums.

**Cause.** Arrow writes its version into each footer, and neither Arrow nor zstd promises the same bytes in its next version.

**Why it is open.** eshuf would have to carry its own encoders, and never improve them. The manifest counts the records' own bytes
instead, and `verify` checks those.

**Test.** `test_a_shard_does_not_tell_the_version_of_arrow` in `tests/parquet/test_parquet_files.py` is expected to fail. It shows only the
footer, since a build has one version of each library.

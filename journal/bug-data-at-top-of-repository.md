# Data beside a README vanished if Parquet lay in a subfolder

**Found by** an independent tester (a model).

**How it showed.** `corpus/{README.md,web.jsonl,code/a.parquet}` gave 10 of 1,010 records.

**Cause.** Every file at the top of a repository was taken for results or settings.

**Fix.** Only a file of up to 64 KiB that is smaller than the data, and neither JSON lines nor compressed, is left out.
Others are refused.

**Test.** `test_data_at_the_top_of_a_repository_is_refused` in `tests/parquet/test_parquet_files.py`.

**Cost.** A repository with larger files at its top needs a glob such as `'**/*.parquet'`.

**What remains.** A small table there still looks like results. It is left out and counted.

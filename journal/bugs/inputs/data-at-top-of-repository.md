# Data beside a README vanished if Parquet lay in a subfolder

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** `corpus/{README.md,web.jsonl,code/a.parquet}` gave 10 of 1,010 records.

**Cause.** Every file at the top of a repository was taken for results or settings.

**What failed.** Leaving out only small files that are neither JSON lines nor compressed still lost a small table. No
size or name tells results from data.

**Fix.** Only documents and pictures are left out. Any other file is refused, with the glob that leaves it out.

**Test.** `test_data_at_the_top_of_a_repository_is_refused` in `tests/parquet/test_parquet_files.py`.

**Cost.** A repository with results or settings at its top needs a glob such as `'**/*.parquet'`.

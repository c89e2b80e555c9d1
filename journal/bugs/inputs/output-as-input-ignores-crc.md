# An output was read as an input without a look at its CRCs

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A copy of one epoch over another was interrupted. `shuffle` of that folder lost a quarter of the records and doubled as
many, with exit status 0, although `verify` failed.

**Cause.** Only names and the sizes of plain shards were compared with the manifest. Rows of tokens give shards of one size.

**Fix.** `shuffle` and `dataset add` first read each shard among their inputs, several at once, and compare it with the manifest. Summing
while the records are read would have been free, but threads and workers split plain shards and Parquet, and no reader sees a whole one.
Comparing only each shard's start with the index would have missed damage.

**Test.** `test_a_shard_of_another_epoch_is_refused` in `tests/local/test_own_output.py` and in `tests/parquet/test_parquet_files.py`.

**Cost.** An output that is an input is read once more. That is the client's work also for a load in place or from S3, where only the workers used
to read, so load a very large one in parts.

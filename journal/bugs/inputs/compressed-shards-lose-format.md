# Shards that the user had compressed lost their format

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** After `gzip epoch-0/shard-*`, a `tsv` output of 100 rows gave 104 records, and one of `csv:noheader` gave 99.

**Cause.** The manifest gave the format only to files under the very names that it lists, since nothing vouched for the others.

**Fix.** Their CRC [is now checked](output-as-input-ignores-crc.md), so they are read as the manifest says.

**Test.** `test_shards_that_were_compressed_keep_their_format` in `tests/local/test_own_output.py`.

**Cost.** Nothing.

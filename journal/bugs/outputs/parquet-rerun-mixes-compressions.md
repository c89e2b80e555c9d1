# A rerun mixed two compressions in one folder of Parquet

Severity: minor. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** A stopped export was repeated with another `--compress`. It succeeded, with some shards in Snappy and some in zstd. The records were right.

**Cause.** The claim follows from the manifest, and neither that nor a shard's name tells Parquet's compression.

**Fix.** An attempt's first look reads the footer of the first shard that has rows, and refuses another compression. For writers that begin at once, the first notes its own beside the claim.
Putting it into the claim's name would have locked out the unfinished exports of earlier releases, and done nothing for a finished folder.

**Cost.** One listing, one footer and one small file for each export of Parquet.

**Test.** `test_two_runs_do_not_mix_parquet_compressions`. Two writers that begin at the same moment are not tested.

# A repeated export said "Exported" over a damaged shard

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** A shard of a finished export was cut short, and the repeat did nothing.

**Cause.** It looked only at names and the manifest.

**Fix.** A repeat reads the shards that are there, and writes the damaged ones again. For Parquet that now also holds
while the folder is unfinished.

**Test.** `test_repeating_an_export_writes_only_its_lost_and_damaged_shards_again` and
`test_a_damaged_shard_of_an_unfinished_export_is_written_again`.

**Cost.** A repeat reads the whole folder.

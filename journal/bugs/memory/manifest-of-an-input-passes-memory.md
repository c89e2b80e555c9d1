# The manifest of an earlier output passed `--memory`

Severity: failure. Fixed in 0.5.0.

**Found by** a developer (a model), who tried an output's shards as the input when `shuffle` came to take more files.

**How it showed.** 11,000 shards took 34 MB of 32. Also before that change, one shard of 40,000 took 50 MB, and `--after` their folder 47.

**Cause.** The manifest beside the shards is parsed whole, which takes about 1 kB a shard, and the budget did not count it.

**Fix.** Each manifest is charged by its size before it is read. If it does not fit, the refusal names the `--memory` that will do.

**Test.** `test_shuffle_counts_the_manifest_of_an_earlier_output`.

**Cost.** 32 MB takes an output of about 9,000 shards.

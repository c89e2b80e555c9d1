# A repeated export deleted the sound shards of a folder without `_index`

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** The folder kept its manifest and had no data until the workers had written it again.

**Cause.** A file that neither a note nor the index told of was removed before its replacement existed.

**Fix.** In a finished folder without an index such a file stays. Its shard is made again for the note, and the file
goes only if it then proves different.

**Test.** `test_a_lost_index_costs_no_sound_shard`.

**Cost.** A shard that does differ is made twice.

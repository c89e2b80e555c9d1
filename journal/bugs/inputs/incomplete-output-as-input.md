# An incomplete output was accepted as an input

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** A folder that lacked one of eight shards gave 7,000 of 8,000 records, and an unfinished one passed
when it was named by a glob.

**Cause.** The manifest was never compared with the folder, and the marks of an unfinished folder were sought only if
the listing had left a name out.

**Fix.** Each folder that an input's shard lies in is checked once, however the shard was named.

**Test.** `test_an_incomplete_output_is_refused_however_it_is_named`.

**Cost.** One listing for each such folder. To read a partial copy or edited shards, remove the manifest beside them.

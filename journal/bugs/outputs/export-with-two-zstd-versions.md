# A late worker with another zstd spoilt a finished export

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** It replaced a shard by one with other compressed bytes, which the index no longer fitted.

**Cause.** The last attempt at a shard won.

**Fix.** The first commit wins, and the note that fits the file counts. [publishing](../../publishing.md) has the options.

**Test.** `SharedOutput.ALateAttemptWithOtherBytesChangesNothing` and
`test_an_export_never_replaces_a_shard_where_the_store_can_see_to_it`.

**Cost.** It needs hard links or `If-None-Match`.

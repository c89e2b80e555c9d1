# A repeated export said "Exported" over a damaged index

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** With one flipped bit in `_index`, the repeat exited 0 and `verify` failed. A lost card was not
written again.

**Cause.** A repeat compared shards with the manifest only, and trusted any index of the right size.

**Fix.** The worker that reads a shard also checks that shard's marks and frame offsets in the index. If they differ,
the shard is written again, and the index with it. A lost card is written again too.

**Test.** `test_a_repeat_mends_any_byte_of_the_index_and_a_lost_card`.

**Cost.** A wrong header of the index has all shards made again. A card of `csv:backslash` that is restored makes
`load_dataset` refuse, since the shards are not searched for backslashes then.

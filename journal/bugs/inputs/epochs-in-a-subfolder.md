# A glob took in earlier epochs that lay one folder deeper

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** With an output in `data/base`, a loop of `shuffle 'data/*' -o data/epochs/N` gave 1,000, 2,000 and 4,000 records.

**Cause.** Outputs were compared only if they lay directly beside the new one.

**Fix.** An output counts if the new one goes anywhere under its parent, or under the folder in which a quoted glob begins.
`'OUTPUT/shard-*'` names an output on purpose, as its folder does.

**Since then.** [One rule](../../one-set.md) has replaced this check, with its cost and its gaps. Its tests are in `tests/local/test_one_set.py`.

**Cost.** To read two outputs that a glob has found along with other data, the new output must lie outside their folder, and no longer just deeper.

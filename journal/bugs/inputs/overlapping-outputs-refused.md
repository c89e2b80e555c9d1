# A glob is refused if one of its outputs has all its records in the others

Severity: failure. Fixed in 0.4.0.

**Found by** an independent tester (a model), in [the fix that always compares outputs](glob-takes-epoch-of-some-outputs.md).

**How it shows.** `shuffle 'data/*' -o data/both` is refused for a deliberate subset, and for unrelated outputs whose rows have few values.

**Cause.** Nothing in an output says what it was made of, so these look like a source beside its epoch.

**Why it is open.** Undoing that fix would double records in silence, and this refusal names two ways round it. An older test had such
overlapping outputs. I gave them distinct records, and the tester rightly called that weaker, so its case is the test below.

**Since then.** [One rule](../../one-set.md) has replaced this check, with its cost and its gaps. Its tests are in `tests/local/test_one_set.py`.

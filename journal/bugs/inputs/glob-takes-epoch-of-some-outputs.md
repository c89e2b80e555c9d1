# A glob took in an earlier epoch once one more output had arrived

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** `shuffle data/* -o data/epoch-1` gave 490 records for 270, after a third week had joined the two that `epoch-0` was made of.

**Cause.** An output was compared only if its count was that of one other output, or of all others.

**Fix.** Whole outputs are always compared. My first fix compared those whose count was a sum of others'. A tester (a model) then deleted the oldest week,
and no sum fitted. A week that is left still lies wholly in the epoch, so looking finds it.

**Since then.** [One rule](../../one-set.md) has replaced this check, with its cost and its gaps. Its tests are in `tests/local/test_one_set.py`.

**Cost.** If a glob finds several outputs beside the new one, they are read once more. An output whose first 32 records all occur in the others is refused there.

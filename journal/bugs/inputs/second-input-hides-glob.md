# A second input let a shell's glob take in earlier epochs

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** `shuffle raw/* more/* -o raw/epoch-$e` gave 200, 400, 800 and 1,600 records.

**Cause.** Inputs were taken for a shell's glob only if all of them were of one folder.

**Fix.** The inputs of each folder are judged by themselves. Counts of records cannot clear two outputs if there are other
inputs too, so `shuffle` then writes none beside them.

**Since then.** [One rule](../../one-set.md) has replaced this check, with its cost and its gaps. Its tests are in `tests/local/test_one_set.py`.

**Cost.** To read such an output along with the data beside it, give it as `'OUTPUT/shard-*'`.

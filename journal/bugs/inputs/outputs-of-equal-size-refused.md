# Two different outputs were refused because they had as many records

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** `shuffle data/a data/b -o data/both` said that `a` seemed to have been made of `b`. 0.2.0 took it.

**Cause.** The fix in [epochs-beside-an-output](epochs-beside-an-output.md) went by the counts of records alone.

**Fix.** The counts now only raise the question. An output is refused if its first 32 records all occur in the others. Comparing
sizes in bytes was set aside, since rows of tokens are all of one size. Samples of WebDataset are compared without their keys. If
a glob takes only some shards, the counts still decide.

**Since then.** [One rule](../../one-set.md) has replaced this check, with its cost and its gaps. Its tests are in `tests/local/test_one_set.py`.

**Cost.** Such a command reads its input once more, on one thread. Two outputs of equal counts that consist of the same few values
are still refused.

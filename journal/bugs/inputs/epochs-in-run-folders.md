# A shell's glob took in earlier epochs that lay in a folder for each run

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model), in [an earlier fix](epochs-in-a-subfolder.md).

**How it showed.** With an output in `data/base`, a loop of `shuffle data/**/*.jsonl -o data/runN/out` gave 500, 1,000 and 2,000 records.

**Cause.** Only a quoted glob tells where it began. Otherwise an output counted only if the new one went under its parent.

**Fix.** If the inputs are all the shards of some outputs, their common folder counts as the glob's. At first some of the shards were
enough, and a tester (a model) showed that this refused the first shards of two unrelated outputs.

The tester also found the same doubling with `data/*/*`, which names the outputs' folders. Those count too if they are all that their parents hold, and those all the folders beside each other.
Empty ones do not count, since another tester (a model) hid the glob with a `mkdir`.

**Since then.** [One rule](../../one-set.md) has replaced this check, with its cost and its gaps. Its tests are in `tests/local/test_one_set.py`.

**Cost.** To read an output along with one that was made of it, name their folders, or write outside their common folder.

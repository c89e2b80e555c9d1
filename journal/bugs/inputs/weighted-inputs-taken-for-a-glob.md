# An output and another source were refused although each had its weight

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** `shuffle data/web data/code --weights 70,30` failed if `data/web` was an output and `data/` held
nothing else.

**Cause.** Any list that equalled a folder's entries was taken for a shell's glob.

**Fix.** With a weight or a repeat for each, the inputs are taken as meant. So are those of `audit`, which only compares.

**Since then.** [One rule](../../one-set.md) has replaced this check, with its cost and its gaps. Its tests are in `tests/local/test_one_set.py`.

**Cost.** Nothing. Without such numbers the list still cannot be told from `data/*`, and is refused.

# A shell's glob took in earlier outputs

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A loop of `eshuf shuffle data/* -o data/epoch-N` gave 100, 200 and 400 records.

**Cause.** Outputs were looked for within each input, and the shell made each one an input of its own.

**Fix.** Inputs that are all the visible entries of one folder are also checked as that folder. Nothing else tells a
shell's glob from names given on purpose.

**Since then.** [One rule](../../one-set.md) has replaced this check, with its cost and its gaps. Its tests are in `tests/local/test_one_set.py`.

**Cost.** An output can no longer be read with other data if those are all that their folder holds. Move one of them.

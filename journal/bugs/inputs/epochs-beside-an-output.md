# A glob took in earlier epochs if the data was itself an output

Severity: wrong answer. Fixed in 0.3.0.

**Found by** a developer (a model), while looking for the case behind a tester's report on an output beside a source.

**How it showed.** With `data/base` from `eshuf get`, `shuffle data/* -o data/epoch-1` read `base` and `epoch-0`, and so every
record twice. The tester's own case was most likely `shuffle data/code data/web`, where `data/web` is an output. That was
refused with the advice to name the output as an input of its own, which it was.

**Cause.** An output under a glob was refused only beside data that is no output.

**Fix.** If a glob may have found outputs and `shuffle` is to write beside them, it refuses one whose input had as many records as
another has, or as all the others have. A first fix compared only their sizes, and missed mixtures and holdouts.
To refuse any two would have stopped `shuffle data/a data/b -o data/both`. The other refusal stays, since
that command is what a shell makes of `data/*`, but its advice now works.

**Since then.** [One rule](../../one-set.md) has replaced this check, with its cost and its gaps. Its tests are in `tests/local/test_one_set.py`.

**Cost.** Different outputs with equal counts of records were refused too. See [outputs-of-equal-size-refused](outputs-of-equal-size-refused.md).

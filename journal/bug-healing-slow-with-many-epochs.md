# Healing all but stopped with many kept epochs or datasets

**Found by** an independent audit (by a model).

**How it showed.** With 40,000 kept epochs, or an epoch of 3,000 datasets, a lost worker's copies hardly came back.

**Cause.** The cache of documents was scanned at each insertion, and a rebuild surveyed each dataset in turn.

**Fix.** [good-copies.md](good-copies.md) has it, with its measurements.

**Test.** None, since no test asserts a speed. The audit's reproductions need a quiet machine, and have not been run on one
since. On a very busy one, the first had not ended after ten minutes, so the fix is not confirmed.

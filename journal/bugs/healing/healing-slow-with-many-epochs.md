# Healing all but stopped with many kept epochs or datasets

Severity: minor. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** With 40,000 kept epochs, or an epoch of 3,000 datasets, a lost worker's copies hardly came back.

**Cause.** The cache of documents was scanned at each insertion, and a rebuild surveyed each dataset in turn.

**Fix.** [good-copies.md](../../good-copies.md) has it, with its measurements.

**Test.** None, since no test asserts a speed. In the audit's reproduction, the coordinators' CPU for each repaired epoch
was 7.1 ms with 2,500 kept and 7.2 ms with 40,000, and on a far busier machine 13.5 and 12.3 ms. For 0.2.0 it was 6.3 and
12.1 ms. That is one run each, on a shared machine. The rebuild of 3,000 datasets was not measured again.

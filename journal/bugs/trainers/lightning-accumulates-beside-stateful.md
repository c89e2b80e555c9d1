# A stateful loader lost the batches that Lightning had only accumulated

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** Beside an `EpochLoader`, a `StatefulDataLoader` lost one batch at a resume and repeated another.

**Cause.** The callback went back to the last optimizer step, and Lightning saved the other loader as it was at the checkpoint.

**Fix.** The callback takes such loaders' states at each optimizer step, and a resume loads those.

**Test.** `tests/trainers/test_combinations.py`, with the loader `beside stateful`.

**Cost.** One copy of each such state at each step.

# Lightning could not resume beside a stateful loader that had finished

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model), in the first version of [the new design](../../a-trainers-place.md).

**How it showed.** In the mode `max_size`, checkpoints from after the shorter loader's end were refused.

**Cause.** torchdata begins a finished loader again, which its workers refuse.

**Fix.** The callback saves it as unfinished, with no batch left.

**Test.** `test_lightning_resumes_beside_a_stateful_loader_that_has_finished`.

# Under Accelerate, persistent loader workers piled up

Severity: minor. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** Each epoch left its loader's workers alive.

**Cause.** They end with their loader, and the Accelerator keeps every prepared loader.

**Fix.** Under Accelerate, a loader that first starts persistent workers ends those of the others, once they are idle.
Swapping the Accelerator's loaders for copies without workers would be more exact, but would save stale state for a
subclass, so I did not try it.

**Test.** `test_persistent_workers_do_not_pile_up_under_accelerate`.

**Cost.** A validation loader's workers start again once for each new training loader.

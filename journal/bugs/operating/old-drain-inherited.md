# A new machine inherited a drain that 0.2.0 had made

Severity: loss. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A worker was drained and switched off under 0.2.0. After the upgrade, a new machine at that address
was draining from the start. Datasets had two copies on three machines, and `health` passed.

**Cause.** Such a drain has only a name, and was bound to the first worker that had it.

**Fix.** A worker says whether it got its id at this start. If so it cannot be the one that was drained, and the drain is
deleted. One that restarts before any coordinator has heard it still inherits the drain, and needs `undrain`.

**Test.** `test_a_new_worker_inherits_no_drain_of_an_earlier_release` in `tests/faults/test_drain.py`.

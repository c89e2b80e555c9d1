# Under Accelerate, a prepared validation loader could still be empty after a resume

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** From a checkpoint at an epoch's start or end, the first pass had no records, and nothing was raised.

**Cause.** The first restored loader to begin was taken for the one that trains, and a training loader at position 0, or
made later, was not counted.

**Fix.** No order of loops can tell a finished training loader from a finished validation loader, since the two cases
mirror each other. An optimizer's step can: a hook notes in whose loop it falls, and the state keeps that. If there has
been no step, a finished loader beside other prepared ones raises an error.

**Test.** `test_accelerate_validates_in_full_after_a_resume_between_loops` and its neighbours,
`test_accelerate_resumes_a_prepared_validation_loader_whole` and `test_accelerate_loads_earlier_checkpoints`.

**Cost.** One global hook on PyTorch's optimizers, under Accelerate only. That error also meets checkpoints of 0.2.0 from
between two loops. With no step to go by, a loader that was broken off, or is the only prepared one, goes on at its
saved position, as a loader outside Accelerate does.

# Under Accelerate, a later epoch could not resume

Severity: failure. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** `load_state` refused the checkpoint, or with one folder for all epochs gave an empty loop.

**Cause.** Accelerate restores loaders by their order, and the resumed run has made fewer.

**Fix.** Each state holds those of the other loaders, and a loader picks the one with its manifest, an open loop first.

**Test.** `test_accelerate_resumes_in_a_later_epoch` and `test_a_loop_resumes_twice_from_any_place`.

**Cost.** See [the limit that the first fix had](accelerate-many-loaders.md).

# A long `TMPDIR` turned the workers' checks off

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model), in the first version of [the new design](../../a-trainers-place.md).

**How it showed.** A plain loader's workers ignored a loaded state.

**Cause.** The socket's path was too long, and Python ignores errors in a hook of `fork`.

**Fix.** On Linux the socket has an abstract name.

**Test.** `test_workers_are_checked_under_a_long_tmpdir`.

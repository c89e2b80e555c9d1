# Persistent workers piled up

Severity: minor. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** With a loader for each epoch, the workers of old loaders lived until Python collected cycles.

**Cause.** The loader's sampler held a bound method of the loader.

**Fix.** The sampler refers to the position only.

**Test.** `test_persistent_workers_end_with_their_loader`.

**Cost.** None.

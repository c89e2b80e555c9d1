# While caches were read again, nothing else was healed

Severity: loss. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** Four large caches were being read again from a slow store. No other large dataset got a copy, three notices in
turn moved nothing, and a dataset was destroyed.

**Cause.** The reading ran inside the healer's look at the cache. Large datasets share four looks, and a drain waits for every
look to end.

**Fix.** A look now waits only for workers. It hands what must be read from a source to a task of its own, as it does with
rebuilds. A look that rests while blocks arrive had the same fault, and now ends its rest when a drain or an urgent copy waits.

**Tests.** `Notice.WaitsForNoSourceThatIsReadAgain`.

**Cost.** Up to 64 sources are read at once, whatever their size, and each keeps its document in the memory of the healer.

**What else was tried or weighed.** More looks would only have moved the limit, and a drain would still have waited for the store.

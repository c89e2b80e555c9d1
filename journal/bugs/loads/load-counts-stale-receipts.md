# A load counted receipts for blocks that were gone

Severity: loss. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A worker restarted with an old folder during a load, and `dataset add` returned with two copies of
some blocks.

**Cause.** A receipt named only the worker's id, which an old folder has too.

**Fix.** A receipt also names the worker's state. At the seal, a worker whose state has changed is asked what it has,
and the client is told which holders did not count.

**Test.** `Losses.ALoadMakesAgainWhatAWorkerHasLostSinceItsReceipt`.

**Cost.** Eight bytes for each receipt. Asking all holders at each seal would have cost the square of the number of
parts.

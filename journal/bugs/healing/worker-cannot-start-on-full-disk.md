# A worker could not restart on a full disk

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** On a full XFS disk the worker never started again, so it served nothing and freed nothing.

**Cause.** It removed its folder of drafts, and could not make it anew.

**Fix.** It removes only the drafts. No failure to tidy or sync stops the start; names are then synced before any is
shown.

**Test.** `Losses.AWorkerStartsAndServesOnADiskThatTakesNoWrite`.

**Cost.** None.

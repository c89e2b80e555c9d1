# A repair that loses a worker waits for the healer

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** It took 61 s, and failed if the worker was in maintenance.

**Cause.** The new check of a repair's copies refuses, and the client only repeats its list.

**Fix.** The answer now says that copies are missing, as that of a seal does. The client gets a new grant and makes them, and the coordinator adds their holders to the document.

**Test.** `LoadCopies.ARepairReplacesTheCopiesThatItLoses`. The finder's case on real processes, which failed only in some runs, passes too.

**Cost.** None is known.

# A metadata host left in the middle of a waking node's drain

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model), who traced a test that failed in 2 of 56 runs on busy cores.

**How it showed.** A node got SIGTERM while it was paused, together with a metadata host. When it woke, the host left, although the node's drain had only begun.
A delay of 0.7 s in the node's first connection after the signal made that 18 of 19 runs.

**Cause.** A process that wakes runs its overdue timers before it reads its signals. So the node said once more that it was running, and that one call ended the host's doubt.

**Fix.** The doubt ends at the second such call. A node acts on its signal between two calls, since it sleeps there.

**Test.** `Stopping.AHostStaysForANodeThatCallsOnceBeforeItActsOnItsSignal` forces that order.

**Cost.** A leaving metadata host stays up to one round of calls longer, which is 2 s.

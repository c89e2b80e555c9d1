# A worker at another's old address made the cluster forget that machine

Severity: loss. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** Two of three machines went down, and one came back at the other's address. `health` passed, a load
was confirmed with two copies, and two losses destroyed it.

**Cause.** A worker's name is made of its address, and any worker that took a name replaced the one that had it.

**Fix.** A worker that is known under another name replaces nobody. The other stays in the roster and the register as
`NAME-former-ID`, until it is heard again or drained by that name.

**Test.** `AilingWorkers.AKnownWorkerUnderAnothersNameDoesNotReplaceIt`.

**Cost.** If the displaced worker comes back with an empty folder, its former self must be drained by hand.

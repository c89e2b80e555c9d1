# A load that had been paused was said to be denied

Severity: minor. Fixed in 0.3.0.

**Found by** the simulator, in one of 20,000 seeds.

**How it showed.** A client met one fault, and was then paused for three minutes. It failed with "could not store 3 copies
on different machines in 120 s: the pass has expired", as an error of access.

**Cause.** Its first call after the pause was refused before it had renewed its grant, and it gave up with that error.

**Fix.** Such a load must still fail, but it now says that it reached no coordinator, and to run it again.

**Test.** `Loading.ALoadThatWasPausedIsNotSaidToBeDenied`.

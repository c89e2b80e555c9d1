# A busy cluster never moved blocks to the fixed sets

Severity: minor. Fixed in 0.5.0.

**Found by** a review of the journal's own limits (by a model).

**How it showed.** Blocks that 0.3.0 had placed kept their far higher risk in a large loss.

**Cause.** Regrouping waited for 30 s without a large job.

**Fix.** While large jobs keep running, it makes a pass every five minutes, unless a drain waits.

**Tests.** `Sets.AreRegroupedWhileLargeJobsKeepRunning`.

**Cost.** One survey of each such dataset every five minutes, and a trickle of copies, until it is done.

# On two machines, moved copies were never deleted

Severity: minor. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** Each of two machines got a second disk. Evening out copied blocks to it, but the old disks got no room: 408 MB
became 612.

**Cause.** An unlisted copy went only if as many were listed as are wanted, which is three.

**Fix.** With as many as are owed, a second copy on one machine goes too.

**Tests.** `PlanDeletions.*` and `PlanHealing.*`.

**Cost.** None.

**What else was tried or weighed.** Comparing with what is owed alone would delete sound copies if several hosts were wrongly
taken for one machine. So nothing goes while the workers give more machine names than the blob has copies.

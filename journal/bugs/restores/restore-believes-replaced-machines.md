# A restore, or a forced start of etcd, brought back withdrawn access

Severity: leak. Fixed in 0.6.0.

**Found by** independent testers (models), and listed as a known issue of 0.5.0.

**How it showed.** A revoked token worked again after a restore that heard only machines that had been replaced, and after a `vote-empty` on a member that had missed the revocation.
After `restore --afresh`, a returning worker ended a new root.

**Cause.** The cluster inferred from the workers' disks what had ended, and those can look as if nothing had.

**Fix.** [A restore opens closed](../../restore-opens-closed.md).

**Tests.** `tests/faults/test_closed_teams.py`, and `test_a_worker_that_missed_a_fresh_start_ends_no_new_root`.

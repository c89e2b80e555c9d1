# After a restore, a team lacked a root that had been widened

Severity: failure. Fixed in 0.5.0.

**Known** from a caveat in the manual, which told operators to repeat the command. Who first saw it was not recorded.

**How it showed.** A team had the root `all/web` at the backup, and `all` afterwards. After the restore it had none, although it had never lost the right to `all/web`.

**Cause.** `team set` revoked each root that it did not name, and the backup lacks the wider one.

**Fix.** A root has not ended while a present one holds it. It stays among the team's grants, unseen, and is revoked once none does.

**Tests.** Those on widened roots in `tests/faults/test_restored_grants.py`.

**Limits.** A root that was narrowed has been withdrawn, and the narrower one is newer than the backup. A list of hashes cannot give it back, so the team has neither.

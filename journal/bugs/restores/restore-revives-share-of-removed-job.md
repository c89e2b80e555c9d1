# A restore revived the share of a removed epoch

Severity: leak. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** An epoch was shared, backed up and removed, and then the team was removed. After the restore it was
shared with that name again, and its signed addresses worked.

**Cause.** Removing a job or a dataset revoked none of its shares.

**Fix.** It now revokes them in the same transaction.

**Test.** `test_a_restore_brings_back_no_share_of_what_was_removed` in `tests/operating/test_revoking.py`.

**Cost.** 64 bytes on each worker for each such share.

The removed job itself is the subject of [a later entry](restore-revives-epoch.md).

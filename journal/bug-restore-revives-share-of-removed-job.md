# A restore revived the share of a removed epoch

**Found by** an independent tester (a model).

**How it showed.** An epoch was shared, backed up and removed, and then the team was removed. After the restore it was
shared with that name again, and its signed addresses worked.

**Cause.** Removing a job or a dataset revoked none of its shares.

**Fix.** It now revokes them in the same transaction.

**Test.** `test_a_restore_brings_back_no_share_of_what_was_removed` in `tests/operating/test_revoking.py`.

**Cost.** 64 bytes on each worker for each such share.

**What is left.** The removed job is listed again, and its owner's unexpired signed addresses work until it is removed
again. Only a mark on every worker for every removed job would tell it from a job whose copies were lost, and that list
would grow with each epoch. `test_a_restore_brings_back_no_signed_address_of_a_removed_job` shows it.

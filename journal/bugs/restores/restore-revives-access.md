# A restore revived revoked tokens, shares and signed addresses

Severity: leak. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** After a backup, a token was revoked, shares ended and a team was removed. After the restore all of
them worked again.

**Cause.** Only etcd knew of a withdrawal.

**Fix.** Every worker keeps a list of what has ended, which a restore fetches first. See
[ending-access.md](../../ending-access.md#after-a-restore).

**Test.** `test_a_restore_brings_no_revoked_token_back` and `test_a_restore_brings_no_withdrawn_share_or_root_back` in
`tests/operating/test_revoking.py`.

**Cost.** A restore waits for most machines.

# The review after a restore left out a token that then worked

Severity: leak. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** A token had been revoked with `--keep-made` after the backup, and the workers came up after the restore. `team confirm --dry-run` omitted the kept token, `team revoke` did not find it, and `--keep-access` made it work.

**Cause.** Kept tokens were parted from their makers only at the confirmation.

**Fix.** Every listing counts a token as kept once a worker remembers that.

**Test.** `test_the_review_has_a_kept_token_that_only_late_workers_remember`.

# A restore ended the tokens that `--keep-made` had kept

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** Trainers' read-only tokens got 401 after a restore, though only their maker had been revoked.

**Cause.** Keeping a token changed its maker in etcd alone. The backup had the old maker, which the workers knew as
revoked.

**Fix.** Keeping a token also adds a mark to the workers' list, and a restore parts such a token from its maker.

**Test.** `test_tokens_that_were_kept_past_their_maker_work_after_a_restore` in `tests/operating/test_revoking.py`.

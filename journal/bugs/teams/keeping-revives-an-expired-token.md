# Keeping a token, or a restore after that, revived an expired one

Severity: leak. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** A read-only token had expired with its maker, and worked for ever once that maker was revoked with `--keep-made`. One that was kept by an expiring token lost its expiry in a restore. No release had this bug.

**Cause.** A kept token gets the expiry that was asked for, up to its keeper's. Nothing asked whether it had expired already, and the workers' mark does not tell the keeper's expiry, which was then taken as none.

**Fix.** The tokens of an expired maker get no more time. A second mark says that a token got all that was asked for, and without it a restore leaves the expiry that the backup has.

**Cost.** After a restore, a token that an expiring one kept ends sooner than it would have.

**Test.** Two in `tests/operating/test_kept_tokens.py`.

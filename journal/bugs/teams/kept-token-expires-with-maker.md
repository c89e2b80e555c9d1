# A token that `--keep-made` kept still expired with its maker

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** A token was replaced because it was about to expire. The command said "Kept", and the trainers got a 401 at the old token's time.

**Cause.** The maker's expiry was copied into the token, and the one that was asked for was forgotten.

**Fix.** The record keeps both. A kept token gets the expiry that was asked for, but gains no time past that of the token that kept it, or two expiring tokens could make a lasting one. Tokens of earlier releases keep their expiry, which another tester (a model) met after an upgrade: their records do not tell whether 30 days or no end was asked for, and a guess could give more access than was granted. The changelog says to make them again.

**Test.** `test_a_kept_token_outlasts_its_maker_but_not_its_keeper`.

# Tokens of an earlier secret were listed as valid

Severity: minor. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** After a change of the secret, `team tokens` showed the void tokens beside the new ones.

**Cause.** A token's record did not say under which secret it was made.

**Fix.** It has a mark of the secret, and the lists leave out the others. Tokens of earlier releases have no mark, and stay listed until they are revoked.

**Test.** `test_a_token_of_an_earlier_secret_is_not_listed`.

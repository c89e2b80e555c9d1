# Whoever had a signed address could use up its team's rate

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model), by reading.

**How it showed.** A flood at one address would have got the team's own requests refused.

**Cause.** Both drew on one allowance, on equal terms.

**Fix.** Signed addresses leave a quarter of the burst, so tokens always go first. An allowance of their own would have doubled the rate.

**Test.** `GatekeeperTest.SignedAddressesCannotUseUpTheRateOfTokens`.

**Cost.** Such a flood still competes with the team's other signed addresses, until its token is revoked.

# Signed addresses passed `--max-rate`

Severity: minor. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** At 10 requests a second, a coordinator served 1,000 in 12 s.

**Cause.** Only requests with a token were counted.

**Fix.** A signed address counts for the team that it was given to.

**Tests.** `test_signed_addresses_count_against_the_rate_of_their_team`.

**Cost.** Such a request can now get 429.

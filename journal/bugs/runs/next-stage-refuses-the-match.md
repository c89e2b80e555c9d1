# A run's next stage refused the bookmark's match

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** The manual's loop, once for each of two sets of weights, raised an error that 0.4.0 did not.

**Cause.** Runs without patterns had come to have a match too, and the bookmark passed it on.

**Fix.** Such a match is set aside by a request that it does not fit. If that excludes records, the datasets must still be the same.

**Test.** `test_a_next_stage_may_be_given_a_match_without_patterns`.

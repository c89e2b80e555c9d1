# Ranks never matched a pattern again

Severity: wrong answer. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** Each later call of `epochs` got the first call's datasets, so new data was never trained on.

**Cause.** The ranks' store kept one match for each request.

**Fix.** The key has the first and last epoch and the rank's count of such calls, and begins anew at a restart. If one rank makes a call alone and the datasets then change, the ranks are refused at their next loop.

**Test.** `test_ranks_match_a_pattern_anew_and_alike_at_each_call`.

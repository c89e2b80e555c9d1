# A second stage after a pattern was refused

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** The manual's loop raised `ValueError` once the first stage had been trained.

**Cause.** Only a match without patterns could be an earlier stage's.

**Fix.** Any can be, unless the request asks for the match's own epoch by a pattern for its datasets.

**Test.** `test_a_stage_may_follow_one_with_a_pattern`.

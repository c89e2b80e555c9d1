# New weights at a resume repeated records

Severity: wrong answer. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** 1,024 of 1,024 records came again, while four fifths never had. Without its holdout, a resume trained on validation records.

**Cause.** A match that did not fit was taken for an earlier stage's, and dropped.

**Fix.** [The match keeps what was taken](../../a-runs-past.md), with the holdout. A stage that disagrees is refused, with the way on.

**Test.** `test_other_amounts_are_refused_with_the_way_on`, `test_a_run_keeps_its_holdout`.

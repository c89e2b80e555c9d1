# A mixture that was decided during a run was ignored

Severity: wrong answer. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** The epoch had the old amounts, and after a resume 822 of 822 records came again.

**Cause.** The answer for the epoch that is shuffled ahead was kept, and a resume asked for the past again.

**Fix.** A mixture is asked for again when it is due, and [the match keeps the past](../../a-runs-past.md).

**Test.** `test_a_mixture_counts_as_it_is_when_its_epoch_is_due`, `test_a_resume_takes_the_mixtures_of_its_past_from_its_match`.

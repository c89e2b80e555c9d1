# A run forgot the gaps in a pass

Severity: wrong answer. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** With the repeat 0.1 for two epochs and then 0.25 for three, 170 of 1,000 records came twice and 257 never, without an error.

**Cause.** The match forgot what the run had taken as soon as an epoch ended on a whole number, or took a whole pass.

**Fix.** A record has the same place in every pass, so the match keeps the places that have come once more than the others. After other amounts have moved the start, an epoch is refused if one record would
then have come twice more than another. That may be several epochs later, since a run that ends before then is sound.

**What failed.** The first check, and the first try at this fix, took each pass to have another order. Both refused sound runs, such as the repeats 0.1, 0.1 and 0.6, and a test asked for that refusal.
An expected failure that would not fail showed the mistake.

**Test.** `test_an_unfinished_pass_outlasts_later_amounts`, `test_other_amounts_that_repeat_no_record_early_go_on`.

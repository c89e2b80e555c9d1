# Records that were cut before their answers trained on nothing

Severity: minor. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** With `too_long="cut"` and prompts longer than a row, a run ended well, with a loss of 0.

**Cause.** Nothing looked at what the cut left of the masks and labels.

**Fix.** The scan that counts the rows also counts such records. If it is all of them, `packed` is refused. Otherwise it warns with their number, since a few long prompts are usual and those runs are sound.

**Test.** `test_records_that_are_cut_before_their_answers_are_refused`.

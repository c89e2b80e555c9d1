# Empty keys fell on one side of a holdout without a word

Severity: minor. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** Half of a corpus had an empty `url`, and a holdout of a tenth by that column took over half.

**Cause.** The empty text is one key, and nothing compared the held-out share with the asked one.

**Fix.** A source's report has `records_expected` if the holdout has missed its size by over half and by six standard deviations, and the commands then say so. That also covers a placeholder such as "unknown".
Refusing empty keys would have stopped sound runs that have a few, and drawing them one by one would have moved their holdouts. Python shows it only in a job's `status()`.

**Test.** `test_a_holdout_does_not_take_all_empty_keys_in_silence`.

# A run with a mixture for each epoch matched its patterns anew

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** After another dataset came to match, a resumed epoch lacked all of its 531 records. A saved match also had
only names, so a resumed run took a dataset that had been replaced.

**Cause.** Such a run had no `match`. Each process matched again for each different mixture.

**Fix.** Its match has the names for each pattern so far, and the request's new field `matches` makes the cluster keep to
them, so that a weight for a whole pattern still works. Every match has its datasets' digests too.

**Test.** `test_a_run_of_phases_matches_each_pattern_once` and `test_a_resumed_run_refuses_a_dataset_with_other_records` in
`tests/order/test_takedowns.py`.

**Cost.** A later epoch no longer picks up new datasets through a pattern that an earlier one had.

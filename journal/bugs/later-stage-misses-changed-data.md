# A later stage can still go on in a changed dataset

**Found by** an independent tester (a model). It is open.

**How it shows.** A stage takes a quarter of a dataset, which is then loaded again with one more record. A later stage has the match, and repeats records without an error.
That needs a first stage with `mixture` or weights, a stage between without the dataset, or its name with the team in front.

**Cause.** `digests_in_mid_pass` compares only the exact names and repeats of the last match.

**Why it stays.** It was found just before a release, and no fix was tried. The match would have to hand on which datasets are in mid-pass, which adds to what checkpoints store.

**Test.** `test_a_later_stage_does_not_go_on_in_changed_data`, which is expected to fail.

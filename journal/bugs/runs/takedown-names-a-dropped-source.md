# A run's list was refused once an epoch left out one of its sources

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** `--after` with the run's one takedown list was refused in an epoch without `code`, so no new takedown of `code` could be recorded.

**Cause.** Names were checked only against the epoch's own sources.

**Fix.** A name or digest that the run knows stands for that source, which keeps the exclusions while it rests. If the epoch also has an unknown source, it needs `--new-sources`.
Without that, the fix would have let a changed copy through, since the existing check sees only the exclusions of earlier epochs.

**Test.** `test_a_list_may_name_a_source_that_an_epoch_leaves_out`.

# A team paid for a dataset that only another team could free

Severity: failure. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** A team removed a dataset of which another had made an epoch. It listed nothing, and yet its quota was
full.

**Cause.** A removed dataset counted for its owner for as long as anybody's job kept it.

**Fix.** It counts for each team whose jobs keep it, since that team can remove them.

**Test.** `test_a_removed_dataset_counts_for_the_team_that_keeps_it`.

**Cost.** The removal of a shared dataset can put a team that has shuffled it past its quota.

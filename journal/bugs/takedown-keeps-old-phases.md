# After a takedown, a run of phases keeps its old epochs

**Found by** an independent tester (a model).

**How it showed.** With `keep_last=2` and one more exclusion at each resume, the earlier epochs stayed.

**Cause.** A resumed run removes only jobs with its own exclusions, since others may be another run's.

**Not fixed.** Nothing was tried: a job does not name its run, and to guess could remove another's epoch.

**Test.** `test_phases_remove_their_epochs_from_before_a_takedown`, which is expected to fail.

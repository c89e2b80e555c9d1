# Other teams' unfinished jobs outlived `dataset rm`

Severity: leak. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** Another team's queued job got the whole dataset after its removal, and the owner had nothing left to unshare.

**Cause.** The check of a job's rights passed every removed dataset.

**Fix.** A removal ends the shares, and so fails those jobs, as `unshare` does. The owner's jobs go on.

**Test.** `test_the_removal_of_a_dataset_fails_only_the_jobs_of_other_teams`.

**Cost.** An owner who replaces a shared dataset now fails the others' unfinished jobs.

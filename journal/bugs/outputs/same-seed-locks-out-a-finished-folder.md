# A killed run with the same seed locks out a finished folder's own command

Severity: minor. Open.

**Found by** an independent tester (a model), in a change that had not landed yet.

**How it showed.** The right command failed with "another manifest" until the killed run's job was removed.

**Cause.** `JobOfFolder` compares only the seeds once the folder has a manifest.

**Fix.** None yet. It should compare the manifests.

**Test.** `test_a_killed_run_of_other_inputs_does_not_lock_out_a_finished_folders_own`.

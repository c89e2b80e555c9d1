# A drain was undone for good if the workers started after the restore

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** Two workers were drained after the backup, and all workers remembered it. They started after the restore, and the two took new blocks while `health` passed.

**Cause.** A late worker's marks were looked up once, within half a second of its first heartbeat. They reached the metadata only with the next exchange of revocations.

**Fix.** That exchange repeats each drain whose mark it brings. It still ends none, since the mark of an undrain may be older than a drain that was given since.

**Test.** `test_workers_that_start_after_a_restore_commit_no_cancelled_job_and_stay_drained`.

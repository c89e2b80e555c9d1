# A killed `backup` left its draft for ever

Severity: minor. Fixed in 0.5.0.

**Found by** an independent audit (by a model).

**How it showed.** Hidden files as large as the backup stayed beside it.

**Cause.** Nothing told a dead writer's draft from a live one's.

**Fix.** A writer locks its draft, and the next backup to that file removes those that it can lock.

**Test.** `test_a_backup_removes_the_drafts_of_killed_ones_only`.

**What failed.** The lock at first created the draft, with the usual mode, so all users could read a backup. A tester (a model) found that, and the test now checks the mode.

# A restore failed an epoch that had committed under its second token

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** The first token was revoked, the job committed, and the cluster was stopped at once. After a restore the job had failed.

**Cause.** The backup knew only the first token, and the mark of the commit reached the workers up to 5 s later. A job that had not committed yet had no mark at all.

**Fix.** The second submission leaves the mark, and not the commit. It matters only once the first token is revoked, and that is confirmed only when the workers have all marks. The mark ends with the
token's id, since the token may be newer than the backup, and the job must still fail when that one is revoked too.

**Test.** `test_a_restore_knows_of_a_second_token_that_its_backup_lacks`.

**Cost.** 64 bytes on each worker for each further token of a job.

**Not taken.** Confirming a mark before the commit would make commits wait for witnesses, and let a job outlast a withdrawal that came in between.

**A second tester (a model) broke this fix.** A token that the restore had lost upheld the job for ever, and could not be revoked. It now outweighs only revocations from before the restore, and a job that fails
later leaves a mark for the next restore (`test_a_token_that_a_restore_has_lost_outweighs_no_later_revocation`).

# A restore undid what only the coordinators had recorded

Severity: leak. Fixed in 0.5.0.

**Found by** an independent tester (a model), in [an earlier fix](restore-undoes-what-few-heard.md).

**How it showed.** While the workers were off, `rm`, `cancel` and `drain` succeeded. The metadata host then lost its disk, and a restore undid them. Such a restore also
needed every machine, and `--machines` dropped that protection. A `dataset rm` that had got a 503 answered "no dataset" when it was run again.

**Cause.** There were two rules. If too few machines answered, a removal was confirmed on the coordinators' folders, which are lost together with etcd's.

**Fix.** That second rule is gone. All that ends gets a 503 until enough machines have recorded it, and so does a repeated request that finds nothing left to end.
For a removal, most of the last recorded list stand in for the machines of old backups, since those lead a restore to that list. Otherwise nothing would expire
while two machines of an early backup are off. Withdrawals keep their stricter count. A `--machines` that is below a list's count needs most of the list, or all that it counts.

Removals and drains are the way out after the loss of most machines, and a cluster for one job never takes a backup. So metadata that has never been backed up needs no witness of them.
It has a key that says so from its first use. The first backup deletes that key, which even a full etcd allows. Upgraded metadata never has it, since old backups left no note.

**Tests.** `tests/faults/test_restore_witnesses.py`.

**Cost.** With a backup, and while most machines are silent, those requests get a 503, and no epoch expires. `drain` must name the dead machines together, so
it no longer waits for one answer before it sends its 17th request.

**Not taken.** Asking whether a job is older than the last backup would spare more requests, but a backup of a full etcd cannot record its time.

**A tester (a model) broke this fix.** An epoch whose removal by `--keep-last` had to wait was already marked as ended, and vanished at a later drain or restore although it was wanted again.
The janitor now counts the live machines before it tells any, and having told them [always removes it in the end](retention-removes-without-witnesses.md) (`test_an_expiry_that_must_wait_leaves_no_mark`). `rm A B` never asked for B while A was unconfirmed, and now
asks as `drain` does. New machines beside a silent majority confirm nothing either. That stays, since a restore on the old ones would not hear of them.

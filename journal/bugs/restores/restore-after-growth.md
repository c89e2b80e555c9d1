# A restore revived a token after the cluster had grown

Severity: leak. Fixed in 0.4.0.

**Found by** a developer (a model) who tried to break [another fix](many-revocations.md).

**How it showed.** A cluster had three machines at its backup and six later. The new three alone recorded a withdrawal, and the old three alone
served the restore.

**Cause.** Half of today's machines and most of the backup's need not overlap. And a restore took any new machine for an old one that had been
emptied, and so needed fewer of the others.

**Fix.** A backup notes its workers in etcd, and a withdrawal is confirmed only once no backup has a majority of machines that lack it. A new machine
stands in for an old one only if it has that one's name, or if the operator gives `--machines`.

| not taken | why |
|---|---|
| Every restore needs `--machines`. | It is always right, but breaks every script, and rests on a count from memory on the worst day. |
| Workers record each growth. | Until half of each earlier set of machines had recorded it, withdrawals would wait, also in a cluster that is just starting. |
| Half of the oldest k machines record a withdrawal, for every k. | It stores nothing, but every withdrawal would need the first machine. |

**Tests.** `test_a_withdrawal_outlasts_a_restore_after_the_cluster_has_grown`. `witnesses_test.cc` tries every set of seven machines against every
pair of backups.

**Limits.** A backup of an earlier release left no note, nor does one from a full etcd, and a restore keeps only the note of its own backup. A machine that
was drained or forgotten is not waited for, so it must not come back as a restore's witness.

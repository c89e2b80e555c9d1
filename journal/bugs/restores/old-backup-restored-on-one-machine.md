# One wrong clock removed the epochs of a restored backup of 0.2.0

Severity: loss. Fixed in 0.3.0.

**Found by** a developer (a model), following a tester's lead.

**How it showed.** The only metadata host had a clock 30 days ahead, and the other two machines were still off. A backup of 0.2.0 was
restored, and epochs with a week to live were removed at once. With a newer backup, or three metadata hosts, they stayed.

**Cause.** Such a backup does not say how many machines there were, so the restore waited for none, and the cluster took itself for one
machine, whose clock decides.

**Fix.** The restore then counts the holders of the datasets' documents, and waits for most of that number.

**Test.** `test_a_backup_that_counts_no_machines_still_waits_for_most`.

**Cost.** To restore such a backup on a cluster that has shrunk to one machine, give `--machines 1`.

**Limits.** A document has three holders by default, so a larger cluster is still taken for three machines until the others start.
[Two machines whose clocks differ](../teams/lone-clock-kept.md) had a bug of their own.

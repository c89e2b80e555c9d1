# A restore brought back an epoch that retention had removed

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** The workers fell silent just before `--keep-last` removed it.

**Cause.** Retention counted workers that were not yet known to be dead, and dropped its failure to tell them. It did so because some may have heard, and the epoch then had to go.

**Fix.** It first stores the epoch as expired, then tells the workers, and removes it only once the one rule is met. The stored time makes the removal certain, even if the coordinator dies or the successor is removed, and `status` shows it.

**Tests.** `test_keep_last_removes_an_epoch_only_once_that_is_recorded`, and `test_an_epoch_expires_on_a_disk_that_has_no_byte_left`.

**Cost.** One more write to etcd for each such removal, in a cluster that has had a backup. Full disks could not have recorded the expiry that would free them, so each worker keeps about 1 kB of room for that.
If another program takes even that on most machines, epochs wait, and `eshuf rm` frees the space.

**Not taken.** A lasting mark on the workers before each removal would add 64 bytes for every epoch, for ever.

**A second tester (a model) broke this fix.** A restarting worker let go of its room before it took it again, and now keeps it. The list of machines had no such room, so adding a worker to a full cluster stopped its retention.
And `events` called a replaced epoch expired if it also had `--expire-after`. The two tests above show the last two; the first is a race, and has none.

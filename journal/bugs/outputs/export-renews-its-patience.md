# An export beside hanging disks waited for two more minutes

Severity: minor. Fixed in 0.6.0.

**Found by** `test_an_export_ends_while_all_disks_hang`, in 2 of 16 runs on a busy machine.

**Causes.** Each attempt at a shard began the export's patience with a hanging disk anew. So an attempt that broke for another reason, as when a busy worker missed a word, prolonged the wait.
And a rebuild counted as progress, although it hung on the same disks.

**Wrong guess.** I fixed the second alone, since the first failure's log had such a rebuild. The test then failed again in one of eight runs, with no rebuild in its log.

**Fix.** The patience runs from the export's last progress, and a rebuild is no progress while all disks stall.

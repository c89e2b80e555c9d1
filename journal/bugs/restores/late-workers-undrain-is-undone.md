# A restore undid an undrain if the workers started after it

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** A worker was drained, a backup taken, and the worker undrained. The workers started after the restore, and it was drained again.

**Cause.** Late marks [repeated only drains](../drains/late-workers-drain-is-undone.md), since an undrain's mark may be older than a drain that was given since, and nothing told the two apart.

**Fix.** Each `drain` leaves a key outside the backups, even if the worker is drained already. A late undrain applies unless that key is there, and the drain then gets a new mark.

**Test.** `test_workers_that_start_after_a_restore_stay_undrained` and `test_a_late_undrain_ends_no_drain_that_was_given_since_the_restore`.

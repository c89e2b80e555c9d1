# A restore whose last answer was lost could not be repeated

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** Each repeat failed with "only into empty metadata", as if the backup had not been restored.

**Cause.** Nothing remembered a restore once it had ended.

**Fix.** Its last transaction records the backup's checksum. A repeat changes nothing, says so, and succeeds.

**Test.** `test_nothing_changes_during_a_restore_which_can_be_repeated` in `tests/faults/test_restore.py`.

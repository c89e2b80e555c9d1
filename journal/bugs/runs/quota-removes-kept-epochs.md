# Under a full quota, `epochs` removed an epoch that `keep_last` keeps

Severity: loss. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** With epochs 8 and 9 kept, a run that went back to epoch 3 deleted epoch 8.

**Cause.** `Series.spent` ranked jobs by submission alone.

**Fix.** It applies the coordinator's rule, as if the wanted epoch had committed.

**Test.** `test_a_full_quota_removes_no_epoch_that_keep_last_keeps`.

**Cost.** Such a run waits for room, and then raises `QuotaError`.

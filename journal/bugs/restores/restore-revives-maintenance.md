# A restore revived a maintenance that had been ended

Severity: loss. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** Three notices then moved nothing, and a dataset was destroyed.

**Cause.** The backup had the maintenance, and nothing on the workers records its end.

**Fix.** A restore leaves all maintenance out.

**Tests.** `test_a_restore_revives_no_maintenance`. The test of stored backups had asserted that it comes back, and now asserts
that it does not.

**Cost.** A maintenance that is still under way must be given again after a restore, or the healer copies its workers' data.

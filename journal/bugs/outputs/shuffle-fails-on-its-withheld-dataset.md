# After a restore, a repeated shuffle fails on its own withheld dataset

Severity: minor. Open.

**Found by** an independent tester (a model), in a change that had not landed yet.

**How it showed.** The command failed, and named the remedy. A running one loses its lease at a restore, since backups have no leases. From reading, its restored data then never expires.

**Cause.** `EarlierName` takes a withheld dataset for usable.

**Fix.** None yet. `MakeRoom` could remove the lease's withheld datasets first.

**Test.** `test_a_shuffle_is_repeated_after_a_restore`.

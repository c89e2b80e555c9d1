# Nobody was forgotten while a worker was away in maintenance

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** Machines that had left with notice piled up as silent, until withdrawals got 503.

**Cause.** Forgetting waited until no copy was away, and those of a worker in maintenance are away for up to 30 days.

**Fix.** It waits only for blobs that have no live copy, and for copies that are missing.

**Tests.** `Forgetting.GoesOnWhileAnotherIsAwayInMaintenance`.

**Cost.** The healer's stored report has one more field.

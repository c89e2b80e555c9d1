# A load in parts could not end while a holder was in maintenance

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** The last part failed after 120 s, and said to wait for healing.

**Cause.** Parts are joined only with all their copies, and the healer made none in place of those in maintenance.

**Fix.** Once all parts have arrived, it does.

**Tests.** `test_parts_are_joined_while_a_holder_is_away`.

**Cost.** That upload's share of the worker's data is copied.

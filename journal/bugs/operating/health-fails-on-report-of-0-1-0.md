# After an upgrade from 0.1.0, `health` answered "bad JSON request"

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** For about 10 s, or while an old coordinator healed, it printed only that error.

**Cause.** The healer's stored report lacked two counts that 0.1.0 did not have.

**Fix.** They count as 0.

**Test.** `test_health_can_read_the_healers_report_of_0_1_0` in `tests/operating/test_upgrade.py`.

**Cost.** Nothing.

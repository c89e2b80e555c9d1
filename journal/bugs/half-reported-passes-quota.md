# A client that reported half of its bytes passed its quota

**Cause.** The workers' count was charged only if it was over twice the client's report, since faults may leave a block twice.

**Fix.** The larger of the two is charged. A load whose faults have left surplus copies can be refused a little early, which is the safe side.

**Test.** `test_a_load_that_reports_too_little_is_stopped_at_the_quota`.

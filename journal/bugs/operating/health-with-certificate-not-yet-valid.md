# `health` passed with a certificate that is not yet valid

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** One node's certificate was valid from the next day. `health` passed, while curl refused that node.

**Cause.** A node reported only when its certificates end, not when they begin.

**Fix.** It reports both, and `health` names a node whose certificate begins more than a minute from now. The minute allows for the
cluster's clock, which lags, beside a certificate that was made a moment ago.

**Test.** `test_health_names_a_certificate_that_is_not_yet_valid` in `tests/operating/test_early_certificates.py`.

**Cost.** One more field in a heartbeat.

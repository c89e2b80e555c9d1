# `health` passes with a certificate that is not yet valid (open)

**Found by** an independent tester (a model).

**How it showed.** One node's certificate was valid from the next day. `health` passed, while curl refused that node.

**Cause.** A node reports only when its certificates end, not when they begin.

**Not fixed,** for lack of time. `test_health_names_a_certificate_that_is_not_yet_valid` is expected to fail.

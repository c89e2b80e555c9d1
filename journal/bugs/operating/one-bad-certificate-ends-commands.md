# One expired certificate made a brief outage final

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** One of three coordinators had an expired certificate. When the other two paused, a running load failed after 7.5 s.

**Cause.** The client went on to the next address only after "unavailable", and a certificate that it did not trust was "denied".

**Fix.** That is final only when all addresses in a row are not trusted.

**Test.** `test_a_command_outlasts_an_outage_beside_a_certificate_that_it_does_not_trust`.

**Cost.** None.

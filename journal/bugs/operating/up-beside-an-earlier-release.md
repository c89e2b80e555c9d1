# `cluster up` reported success beside a running cluster of 0.4.0

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** It listed all processes as running, though none was new. It had raised the version of the settings, so 0.4.0 could no longer stop them.

**Cause.** It did not ask which release had started them.

**Fix.** The settings' version tells, and it refuses.

**Test.** `test_running_cluster_of_an_earlier_release_is_left_as_it_is`.

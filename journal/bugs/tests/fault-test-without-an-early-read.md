# A fault test failed when its load happened to make no early read

Severity: minor. Fixed in 0.3.0.

**Found by** a full run of the tests.

**How it showed.** `test_flapping_links` broke no promise, but failed its check that some read was refused as uncommitted.

**Cause.** The load reads early by chance, and the trial ended after 45 jobs without one.

**Fix.** Each trial goes on until its record has such a read. The check stays.

**Test.** Every test that uses `under_load`.

**Cost.** Rarely, a few seconds.

# A request with a pattern lost its job once that of `after` was removed

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** A repeated `submit("web-*", after=JOB)` raised "no job", where the same call with names found its committed epoch.

**Cause.** The package matches a pattern by a dry run, and submits the names. The cluster knew only the second request, and the dry run needed the removed job.

**Fix.** If that dry run finds no job, it is made without `after`. The request that follows still has `after`, so it finds the earlier job or is refused.

**Test.** `test_a_pattern_finds_its_job_once_the_earlier_is_gone`.

# A read-only request for spares got a job without them

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** With `spare=True`, a read-only token found a `--no-spare` job, and `wait(all_copies=True)` returned
with one copy of each segment.

**Cause.** Such a request took any job with the same output.

**Fix.** If it names spares, jobs without them are passed over.

**Test.** `test_a_read_only_token_that_asks_for_spares_gets_no_job_without`.

**Cost.** None.

# A job's end was sometimes missing from the metrics and the log

Severity: minor. Fixed in 0.3.0.

**Found by** the project's own test of the metrics, which failed once on a very busy machine. The job had committed, but the coordinator's log had its `job_started` and no `job_left`.

**Cause.** A coordinator stops driving a job when its view of the metadata store says that the job is no longer its own. That view could show the commit before the driver heard the answer to its own write. The driver was then stopped just before it counted and logged the end. No data was affected.

**Fix.** A driver that has begun the write that ends its job is left to finish. It costs nothing. A coordinator that dies at that moment still does not count the job.

**Test.** `test_metrics_count_every_one_of_many_jobs_that_end_together`. It depends on a race, and was not run on the old code.

**Wrong guess.** That the write had timed out and its outcome was lost. The driver already reads the record again in that case.

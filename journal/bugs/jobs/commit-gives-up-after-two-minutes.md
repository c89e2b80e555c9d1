# A job failed if its commit could not store its document for two minutes

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** One of three machines dropped large packets, as with a wrong MTU. The job failed after 120 s with "only 2 of 3
machines could store". The tester also had a script in which two of three disks hung for as long; it was not run on the fix.

**Cause.** A commit waited without limit only for machines that count as silent. A worker that answers small calls does not.

**Fix.** A commit goes on trying for as long as workers are unavailable, and its status gives the last error.

**Test.** `test_a_commit_waits_however_long_a_worker_gets_no_large_packets`.

**Cost.** Such a job keeps its turn until the fault ends or it is cancelled. `health` does not name that worker:
`test_health_names_a_worker_that_gets_no_large_packets` shows that, and is expected to fail.

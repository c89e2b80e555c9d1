# A paused helper held up a load or an export of Parquet for good

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model), who sent SIGSTOP to the process that reads and encodes Parquet for a worker.

**Cause.** The worker waited on the helper's socket without a limit, and went on reporting that it was at work. So no other worker was asked. An export with that
worker paused instead ended after 5 s.

**Fix.** A thread of the worker waits for changes of the helper's state, and resumes it when it has been stopped. A time limit would have had to tell a paused helper from a slow one.
Killing it would cost its work each time that a batch system suspends all of a node's processes.

**Test.** `test_a_paused_helper_holds_up_no_load` in `tests/parquet/`.

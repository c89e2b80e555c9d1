# After long stalls, a notice waited for a job that waited for a dead worker

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** After two stalls of 40 s and a death, a notice of 45 s ran out. Its blocks had been copied.

**Cause.** A drain waits for running jobs, and since [the fix for long stalls](../jobs/long-stalls-stop-all-jobs.md) those wait up to two minutes for a silent worker.

**Fix.** While any worker has notice, jobs have no more slack than everything else.

**Test.** `Overload.NoNoticeWaitsForAJobThatWaitsForADeadWorker`.

**Cost.** While most workers stall for over 12 s at a time, jobs may not commit until the notice is over.

**What else was weighed.** A notice could stop waiting for jobs. But one may commit with segments on that worker, and waiting loses nothing.

# A smaller worker failed jobs

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A small worker that joined during a job refused a task, and the job failed. So did any job with
records that only the others could hold.

**Cause.** The driver took every refusal for bad input.

**Fix.** Any worker can now make any segment, [in passes](../healing/small-workers-cannot-rebuild.md). After a refusal the job
turns to larger workers, which also read the small one's blocks. It fails only when the largest refuses.

**Test.** `JobsEnd.AJobGoesOnWithLessMemory` and `LargerWorkersTakeTheRecordsThatASmallOneCannotHold`.

**Cost.** Input that is really bad is tried once for each size of worker.

A first fix had the job give way and be planned anew. That did not help a job which was planned with the small worker,
or a single cell that was too large.

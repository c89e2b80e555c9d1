# A worker that was heard once in 10 s was never healed or drained

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** It ran for 20 ms every 10 s. After 100 s of `drain --wait`, none of its copies had been made again.

**Cause.** Each heartbeat began the grace for a restart anew, and a drained worker got that grace too.

**Fix.** Silence now counts on until the worker has said what it holds, or has stayed for 15 s. A drained worker is not waited for
while another has the blob.

**Tests.** `Flapping.AWorkerThatIsOnlyHeardNowAndThenIsHealedAndDrained`.

**Cost.** A worker that restarts twice in quick succession may have its copies made again.

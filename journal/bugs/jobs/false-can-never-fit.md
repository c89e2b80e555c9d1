# A job was refused for disks that had not been heard of

Severity: failure. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** A coordinator that had just started said that a job "can never fit".

**Cause.** It added up only the disks of the workers that it had heard.

**Fix.** It refuses only once it has heard of every worker that is not drained. Until then the job waits.

**Test.** `JobsEnd.DisksThatHaveNotBeenHeardOfMayHoldAJob`.

**Cost.** A job that is too large is queued, and not refused, by a coordinator that has started while a worker is away.

# A load waited 105 s for a paused coordinator, though another one worked

Severity: failure. Fixed in 0.6.0.

**How it showed.** An earlier sweep had failed on 3 of 600 seeds with several disks forced on every worker, and had not kept the seeds. A new one failed on 2 of the first 1,800,
and neither was a fault of the disks' code. In one, the fault itself erased a block's only copy, and the simulator gave up before the job had waited its ten minutes.
In the other, a load's request went to a coordinator that had been paused for a minute and a half.
With a longer wait in the simulator, the next 2,000 seeds passed.

**Cause.** A client greets a coordinator before a request, unless it has just heard from it. An answer from any coordinator counted as such a sign. So if one task
had turned to the next coordinator after a refusal, and another task then got an answer from the first, the next was asked unseen.

**Fix.** An answer counts only for the coordinator that gave it.

**Test.** `Access.AnAnswerOfOneCoordinatorDoesNotVouchForAnother` in `sim/`.

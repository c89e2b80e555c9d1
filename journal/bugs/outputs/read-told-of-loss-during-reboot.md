# A read was told that its records were lost, while their holder rebooted

Severity: failure. Fixed in 0.4.0.

**Found by** the simulator, with seed 6818 at `032125e`.

**How it showed.** With `--copies 1`, a worker that was being drained rebooted for over 90 s. A read then failed with "records of this
epoch are lost", which a reader does not try again. The data was intact.

**Cause.** No rebuild begins while a block's holder is silent. This one began in the 2.5 s before the silence was noticed. It then gave
the block up as [a job does](../jobs/job-gives-up-intact-input.md), with the same kind of error as for a disk that is known to be gone.

**Fix.** A block that is given up while a disk may still have it is unavailable, not lost. A job fails as before, but a reader goes on.

**Test.** `JobsEnd.AReadIsNotToldOfALossWhileADrainingHolderReboots`.

# A restore heard a machine, but not its worker that knew of a revocation

Severity: leak. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** One worker of two was paused during `team revoke`, and the other during the restore. The token worked again until that one was back.

**Cause.** Any worker could record for its machine, and any could answer for it.

**Fix.** A restore waits for each listed worker, unless a new one on its machine has [taken its place](new-worker-answers-for-a-witness.md).

**Test.** `test_a_restore_waits_for_each_worker_of_a_machine`.

**Cost.** One dead worker makes a restore need `--machines`.

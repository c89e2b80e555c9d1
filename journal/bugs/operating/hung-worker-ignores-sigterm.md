# A worker whose disk hung ignored SIGTERM

Severity: minor. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** The worker's process went on running after SIGTERM. `eshuf node` and `cluster down` send SIGKILL
after 3 s, so only a signal sent straight to the worker showed it.

**Cause.** A worker that stops cancels its tasks, and cancelling waits for the disk calls that are under way, since they
use the tasks' memory.

**Fix.** The signal also sets an alarm, which ends the process after 5 s. A worker survives a crash at any point, so that
is safe. A call that the kernel does not let go of holds the process until it returns, as it does after SIGKILL.

**Test.** `test_a_worker_whose_disk_hangs_ends_at_sigterm` in `tests/faults/test_hanging_disks.py`.

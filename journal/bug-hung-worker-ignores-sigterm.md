# A worker whose disk hangs ignores SIGTERM

**Found by** an independent audit (by a model).

**How it shows.** The worker's process goes on running after SIGTERM. `eshuf node` and `cluster down` send SIGKILL after
3 s, so only a signal sent straight to the worker shows it.

**Cause.** Probably a worker that stops waits for the threads that do its disk's work. This was not traced.

**Fix.** None yet: it is open.

**Test.** `test_a_worker_whose_disk_hangs_ends_at_sigterm` in `tests/open/test_open_hanging_disks.py`, which is expected
to fail.

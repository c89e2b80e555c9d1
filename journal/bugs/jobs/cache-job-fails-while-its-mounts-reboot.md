# A job on a cache failed while the only machines with its mount rebooted

Severity: failure. Fixed in 0.5.0.

**Found by** a model, by reading, and then shown on real processes.

**How it showed.** One of four workers had the mount, and was off. A job that needed a block read again failed within seconds with "no such file", although the file was unchanged.

**Cause.** The word of the workers that could be asked counted as proof. The manual called that a limit.

**Fix.** A worker says so if it finds the file's folder missing or empty, as it is without its mount. If all say only that, the job waits for each worker that could not be asked, and names one. That ends when the worker
is drained, or has been silent for ten minutes and is not in maintenance.

**Test.** `test_so_does_a_job_on_a_cache` in `tests/faults/test_missing_mounts.py`.

**Cost.** If a source's whole folder was really emptied or removed while a worker is dead, a job fails after ten minutes and not 15 s. A changed file, or one that is missing among others, fails it as soon as before.
So does a mount point that has stray files of its own, if the cache's files lie directly in it.

**What else was weighed.** Recording which workers have seen the files needs a stored format, and goes stale when mounts change.

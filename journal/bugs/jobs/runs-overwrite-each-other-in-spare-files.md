# On tmpfs, runs of a job in waves overwrote each other

Severity: failure. Fixed in 0.4.0.

**Found by** a tester (a model), who filled the small disks of workers during a job.

**How it showed.** Order tasks failed with "the keys do not ascend", and the job never committed. No wrong epoch was possible.

**Cause.** On tmpfs a dropped run's file is kept as a spare. That used to happen only at a job's end, but waves drop runs all the time. The job's list of
files still had the spare. Once that list had 32 entries, the job appended runs to files that had been given out anew.

**Fix.** A file leaves its job's list when it becomes a spare.

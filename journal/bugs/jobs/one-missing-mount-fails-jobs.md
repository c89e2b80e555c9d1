# One machine without the mount failed every in-place job

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** One of six machines came back with an empty mount point. Every job on an in-place dataset failed
with "No such file or directory", and an epoch without spares could not be rebuilt, although five machines saw the file.

**Cause.** The driver ended a job on one worker's word that a file was missing or changed.

**Fix.** That worker gets no more blocks of the dataset, and is logged as `files_refused`. The job fails only once every
live worker has refused, and those are on most of the machines.

**Test.** `test_workers_that_lack_the_mount_fail_no_job_and_no_rebuild`.

**Cost.** A job whose file has really changed fails later, after each worker has tried it.

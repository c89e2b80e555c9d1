# A job on a missing in-place file never failed beside unlike workers

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model), in the fix that tries other readers of in-place files.

**How it showed.** With workers of 64, 64 and 128 MB, such a job started again every few seconds. With one full or read-only disk in
the cluster it gave way without end, and blamed disk space.

**Cause.** The job fails once all workers have refused the file. Only the largest ones' refusals were noted, and a worker without room
gets no task, so it never refuses.

**Fix.** Every worker's refusal is noted. Once all workers with room have refused, each one without room gets the task once. It reads
before it writes, so it refuses too, or else finds its disk full, and the job waits. Leaving full workers out of the count would have
been simpler, but would fail a job whose files only a full machine can see.

**Tests.** `test_a_job_on_a_missing_file_fails_beside_a_larger_worker`, and in `tests/faults/test_disks.py`
`test_a_job_on_a_missing_file_fails_beside_a_full_disk` and `test_a_job_waits_if_only_a_full_machine_has_its_files`.

**Cost.** One wasted task for each full worker, in each attempt of such a job.

# A job on a missing in-place file never failed beside unlike workers (partly open)

**Found by** an independent tester (a model), in the fix that tries other readers of in-place files.

**How it showed.** With workers of 64, 64 and 128 MB, such a job started again every few seconds. With one full or read-only disk in
the cluster it gave way without end, and blamed disk space.

**Cause.** The job fails once all workers have refused the file. Only the largest ones' refusals were noted, and a worker without room
gets no task, so it never refuses.

**Fix.** Every worker's refusal is noted. The full disk is **not fixed**, for lack of time.
`test_a_job_on_a_missing_file_fails_beside_a_full_disk` is expected to fail.

**Test.** `test_a_job_on_a_missing_file_fails_beside_a_larger_worker`.

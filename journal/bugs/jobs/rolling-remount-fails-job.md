# A rolling remount failed an in-place job

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** Three machines lost their mount one after the other, for 3 s each. The job failed with "No such file or
directory", although two of them saw the file at every moment. So did a job whose workers each lacked another of its files.

**Cause.** A worker's refusal counted for the whole dataset and the whole exchange, and the job failed once each had given one.

**Fix.** At that point each worker is asked again for the block that was refused last, while the dataset's other blocks wait.
The job fails only if all refuse that one block. If one reads it, the refusals are forgotten. Each such round reads a block or
ends the job.

**Tests.** `test_a_worker_whose_mount_is_back_is_asked_before_the_job_fails` and
`test_workers_that_lack_different_files_read_them_for_each_other`.

**Cost.** A job on a file that is really gone or changed fails later, by one small task for each worker, one after the other.

**What was not done.** Refusals could expire with time, but then a round through 800 workers might never end.

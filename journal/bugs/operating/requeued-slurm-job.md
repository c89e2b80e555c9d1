# A requeued Slurm job could not start

Severity: failure. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** Slurm requeued a job on hosts that partly differed, and a host of both allocations refused to start.

**Cause.** The script named the folder by the job's id, which a requeue keeps. The folder held a member of other hosts.

**Fix.** The name also holds `SLURM_RESTART_COUNT`. A requeued job is a new, empty cluster, as any other allocation is.

**Test.** `test_a_requeued_slurm_job_gets_a_new_folder`, with stand-ins for Slurm's commands. Slurm itself was not run.

**Cost.** None.

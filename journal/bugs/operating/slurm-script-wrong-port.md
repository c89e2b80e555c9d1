# The Slurm script printed port 7400 whatever `--port` said

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** Clients could not reach the cluster at the printed `ESHUF_URL`.

**Cause.** The port was written into the script.

**Fix.** It takes the last `--port` of its flags.

**Tests.** `test_the_slurm_script_gives_a_requeued_job_a_new_folder_and_flags_their_defaults`.

**Cost.** None.

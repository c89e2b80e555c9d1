# The shipped settings gave a drain too little time

Severity: loss. Fixed in 0.5.0.

**Found by** a review of the journal's own limits (by a model).

**How it showed.** The systemd unit drained for 100 s and the Slurm script for 20 s. Under load, a drain has taken 46 to 81 s.

**Cause.** Both limits were far below what their system allows, or may be set to allow.

**Fix.** Both now give 14 minutes. systemd waits for 15. Slurm kills after its `KillWait`, by default 30 s, which a job cannot
raise, so the manual says to ask for more.

**Tests.** `test_the_slurm_script_gives_a_requeued_job_a_new_folder_and_flags_their_defaults`. No test runs systemd or Slurm.

**Cost.** Stopping a node whose drain cannot end takes up to 14 minutes.

# A folder from an abandoned history removed a live epoch

Severity: loss. Fixed in 0.3.0.

**Found by** a developer (a model), by reading, and then shown on real processes.

**How it showed.** All folders were copied, an epoch was removed, and the cluster went back to the copies, as after an upgrade
that is given up. One worker came with its later folder. Within seconds the epoch was removed again, although all its data was there.

**Cause.** One worker's list of [finished owners](restore-revives-epoch.md) was enough to remove any job.

**Fix.** One list is enough only for a job that a restore of this release has brought back. Any other job is removed only if most
machines have it as finished, as they do when the metadata alone has gone back in time.

**Test.** `test_without_a_restore_a_removal_counts_only_if_most_machines_know_it` in `tests/operating/test_revoking.py`.

**Cost.** While such a folder is in use, the janitor reads the list of live owners every 5 s.

**Limits.** After a restore, such a folder cannot be told from a worker that was the only one to hear of a removal. The steps for
going back say to empty it. Asking for a majority there too was weighed again and refused: of three machines, one may have missed the removal and
another lost its disk, which is within the guarantees, while going back with a later folder is not. An id never names two jobs, since an issuer is not used again once its watermark has gone back.

**A wrong guess.** A repeated `rm` was thought to tell no worker, so that a download could outlive it. It does tell them, and
downloads do not depend on that list: [they ask a coordinator](../teams/download-outlives-access.md).

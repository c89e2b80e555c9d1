# A commit counted copies that no document listed

Severity: loss. Fixed in 0.3.0.

**Found by** the simulator, in 1 of 4,000 seeds with a rollback, once a check was restored. An independent audit (by a
model) had found that the check was weakened after it failed: after a rollback of etcd, it counted copies on any worker.

**How it showed.** Healing had moved a dataset's document while etcd was rolled back. With the true store back, only one
of its listed holders had it, and a job on the dataset committed with one copy of its own.

**Cause.** The commit rule counted every worker that showed a copy, listed or not. Those copies were real, but only a
search finds them.

**Fix.** Only listed copies count. A job first lists those that were found, which copies no block.

**Test.** The simulator's check of each commit, which again counts only listed copies.

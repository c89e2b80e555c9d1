# With some 40,000 revocations, workers recorded no more, and no restore ended

**Found by** an independent tester (a model).

**How it showed.** Workers of 64 MB silently kept their old list, and `restore` failed for good with "most machines must
answer".

**Cause.** The whole list went in one message, and into two sets on the worker. A restore also exchanged it anew for
each hundred entries.

**Fix.** The list travels in ranges of 2,048, and a worker reads its file in pieces. A restore reuses what it has
gathered for 20 s, and a revocation waits at most 5 s for the workers.

**Test.** `test_a_list_of_revocations_may_outgrow_a_workers_memory` in `tests/operating/test_revoking.py`.

**What is left.** The list never shrinks, and each revocation sends all of it to every worker.

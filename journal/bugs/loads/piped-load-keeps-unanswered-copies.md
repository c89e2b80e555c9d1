# A piped load kept the copies whose receipts it never got

Severity: minor. Fixed in 0.6.0.

**Found by** a developer (a model), when `test_a_load_gives_back_the_copies_that_it_made_for_a_paused_holder` hung once on a busy machine.

**How it showed.** A worker was paused after it had stored a block and before it had answered. The load sent the block to another, and the fourth copy stayed until the load ended.

**Cause.** [Giving back copies](pauses-fill-a-piped-loads-disks.md) knew of the failed calls that replace a holder, but not of those of a block's first sending.

**Fix.** It learns of those too. The hung run's files were gone before I had looked, so the cause is inferred: a test that pauses the worker in mid-load left two or three such copies in each of two runs.

**What failed.** Deleting at once left a copy in 2 of 10 runs. A worker that was fetching from the paused one stored its copy after the deletion. So the load now waits 15 s first.

**Cost.** A few more requests for deletions after a fault.

**Test.** `test_a_load_gives_back_the_copies_whose_receipts_it_never_got`.

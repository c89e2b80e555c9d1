# A commit and `wait --all-copies` counted files that had vanished

Severity: wrong answer. Fixed in 0.6.0.

**Found by** an independent tester (a model), from reading, and then shown on real processes.

**How it showed.** An epoch had all its copies. Its files and its dataset's were then deleted under the running workers, as by a cleaner of old files. `wait --all-copies` still exited 0,
although `dataset list` said `damaged`. If only two of a block's three files were deleted, the next job committed with one copy of the block and two of its segment.

**Cause.** `RedundancyOf` did not ask a holder that had shown its blobs before, until it restarted or counted a damaged blob. A missing file is not counted.

**Fix.** A coordinator remembers the sum of the names that each holder showed, and asks for that sum at every count. If one differs, all holders read the ends of their blobs again.

**Tests.** `test_an_epoch_whose_files_have_vanished_does_not_have_all_copies` and `test_a_commit_counts_no_block_whose_file_has_vanished`.

**Cost.** A commit asks each holder of its datasets to list one folder, and waits a second for one that has just been paused.

**Not chosen.** A worker could have counted a blob that it misses as damaged. But a job reads only one copy of each block, so the others would be missed only at the healer's next round.

**What remains.** A holder that is heard but does not answer within that second counts as before. Asking more of it would make busy workers cause copies.

# A commit and `wait --all-copies` count files that have vanished

Severity: wrong answer. Open.

**Found by** an independent tester (a model), from reading, and then shown on real processes.

**How it shows.** An epoch has all its copies. Its files and its dataset's are then deleted under the running workers, as by a cleaner of old files. `wait --all-copies` still exits 0,
although `dataset list` says `damaged`. If only two of a block's three files are deleted, the next job commits with one copy of the block and two of its segment. The healer restored that block within 2 s.

**Cause.** `RedundancyOf` does not ask a holder that has shown its blobs before, until it restarts or counts a damaged blob. A missing file is not counted, and the healer's finding does not end the trust.

**A possible fix.** Have a worker count a listed blob that it cannot find as damaged.

**Tests.** `test_an_epoch_whose_files_have_vanished_does_not_have_all_copies` and `test_a_commit_counts_no_block_whose_file_has_vanished` are expected to fail.

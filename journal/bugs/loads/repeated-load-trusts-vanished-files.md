# A repeated load said "Already have" although blocks had no copy

Severity: loss. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** A job had run on a dataset. Then a block's files were deleted under running workers. The dataset was listed as `damaged`, but adding it again
exited with 0 and sent nothing. The same came without a fault, after `dataset rm`, a restore and `dataset keep`.

**Cause.** A coordinator remembers that the holders have shown a document's blobs, until one of them restarts or counts a damaged blob. A missing file is not counted.
The repeated load went by that memory, as jobs do, in all three places that can confirm it. A holder that did not answer within a second counted too.

**Fix.** A repeated load asks every holder, and only an answer counts as a copy. A holder gets as long to answer as the healer gives it. With less, the load could
wait for a copy that the healer sees no need to make.

**Test.** `test_a_repeated_load_finds_that_files_have_vanished_from_running_workers`.

**Cost.** Each repeated part asks the holders twice. One whose holder has just been paused waits for the healer.

**Not changed.** A job's commit and `wait --all-copies` still go by that memory, since asking would cost every job a listing of its datasets.

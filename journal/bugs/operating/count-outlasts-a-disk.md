# `all_copies` stayed true beside a disk that had failed

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** A holder's disk failed its test, and `health` named it. The job's `all_copies` stayed true, for good if no other machine could take the copy.
For a moment, `/v1/healing` also called a report without missing copies current, and a drain that had ended was not checked again.

**Causes.** Counts are void once the hash of the workers changes, and that hash left out the disk. And a coordinator kept a full count for as long as the hash stayed.

**Fix.** The hash covers a disk that fails or hangs. A count of an epoch also changes in ways that only one coordinator sees, such as a holder that stops answering it.
Those cannot go into a hash that all coordinators must share, so every count is now kept for a second at most, as a short one already was.

**Tests.** `AilingWorkers.NoCountOfCopiesOutlastsTheFailureOfADisk` and `test_an_epoch_lacks_copies_once_a_holders_disk_fails`.

**Cost.** One count a second for each epoch whose status is asked for. It calls no worker that is sound and has shown its copies.

**What was left out.** Drains are not in the hash. A drain takes no copy away, and each new one would reopen those that have ended.
An `undrain` that calls for one more copy is [noticed in another way](health-passes-after-copies-are-raised.md).

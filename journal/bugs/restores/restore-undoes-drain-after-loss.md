# A restore undid a drain that was given after the metadata's loss

Severity: loss. Fixed in 0.3.0.

**Found by** an independent tester (a model), in the fix that keeps drains through a restore.

**How it showed.** A worker had been drained before. With etcd empty, `drain` or `undrain` of it succeeded, and the restore then undid
that. In one case two of three machines ended up drained, and a load was confirmed on one.

**Cause.** A mark is numbered after those in etcd, which had none. So the command repeated a mark that the workers already had.

**Fix.** The command first fetches the workers' marks.

**Test.** `test_a_restore_keeps_a_drain_that_was_given_after_the_loss`.

**Cost.** One more round of calls to all workers for each `drain` or `undrain`.

**Limits.** If no worker answers in time, the old fault remains.
That was [fixed later](restore-undoes-what-few-heard.md): the restore numbers such a drain again.

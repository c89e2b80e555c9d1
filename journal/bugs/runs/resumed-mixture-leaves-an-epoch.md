# A mixture that resumes after a takedown leaves an epoch behind

Severity: failure. Open.

**Found by** an independent tester (a model).

**How it shows.** An unnamed run with `mixture` and `keep_last` saves at the end of epoch 1, and crashes in epoch 2 while 3 is shuffled ahead. It resumes with a longer takedown list.
The old epoch 3, with the record that was taken down, stays for good. With room for 2.5 or 3.5 epochs the run then fails on its quota. Plain runs and named runs are fine.

**Cause.** `InputOfOneEpoch` gives each epoch of a mixture an input of its own, and a checkpoint knows only the inputs of the jobs that were submitted before it.

**Idea, not tried.** The match keeps the input from before `InputOfOneEpoch`. A resumed request lists that, and the coordinator answers with this epoch's input for it too, which the client notes. That changes the coordinator.

**Test.** `test_a_mixture_that_resumes_after_a_takedown_leaves_no_epoch_behind` is expected to fail.

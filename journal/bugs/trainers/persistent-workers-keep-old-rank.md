# Persistent loader workers kept the rank of their first loop

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** Each rank looked at one batch before `init_process_group`, and then trained on all records.

**Cause.** A worker works out its slice from its own copy of `torch.distributed`, which is from its start.

**Fix.** An `EpochLoader` starts new workers if its rank or the number of ranks has changed. Other loaders run no code of
eshuf in the rank's process when a loop begins, so their persistent workers cannot learn of a change. The manual says so.

**Why they do not raise.** To such a worker, a run that has since started a process group looks like one of a single
process. To refuse each second loop without a known rank would break all of those. Under `torchrun` the rank is known
from the start, and under Slurm or MPI the first loop is refused.

**Test.** `test_the_persistent_workers_of_an_epoch_loader_follow_a_new_rank`.
`test_plain_persistent_workers_see_no_later_process_group_with_any_dataset` shows that the rest is PyTorch's way.

## Later

A review (by a model) counted this as a bug. That no code of eshuf runs in the rank's process was a choice: a thread there now answers the
workers before each loop, and one whose rank has changed raises an error. That costs a thread and a local socket. The test is
`test_other_persistent_workers_refuse_to_read_for_an_old_rank`.

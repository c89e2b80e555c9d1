# Persistent loader workers kept the rank of their first loop

**Found by** an independent tester (a model).

**How it showed.** Each rank looked at one batch before `init_process_group`, and then trained on all records.

**Cause.** A worker works out its slice from its own copy of `torch.distributed`, which is from its start.

**Fix.** An `EpochLoader` starts new workers if its rank or the number of ranks has changed. Other loaders run no code of
eshuf in the rank's process when a loop begins, so their persistent workers cannot learn of a change. The manual says so.

**Test.** `test_persistent_workers_follow_a_new_rank`. With a plain `DataLoader` it is expected to fail.

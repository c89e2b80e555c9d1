# A launched rank's persistent workers ignored a loaded state

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A launcher made the `EpochDataset` and forked its ranks. A rank looked at one batch of a plain `DataLoader` with
persistent workers, loaded a state, and then got the whole epoch.

**Cause.** The start of the next loop lies in shared memory, which all ranks inherit. A rank took memory of its own only when it loaded
a state. Its running workers kept the launcher's.

**Fix.** A rank takes its own copy before it forks, pickles the dataset, or begins a loop. So a state that the launcher loaded now
serves every rank, and the error for that case is gone.

**Test.** `test_ranks_that_got_one_dataset_from_their_launcher_each_resume` in `tests/trainers/test_python_torch.py`.

**Cost.** One hook at each fork of a process that has imported `eshuf.torch`.

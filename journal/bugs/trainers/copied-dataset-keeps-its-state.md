# A copied `EpochDataset` applied a loaded state to every later loop

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** After `deepcopy` or `pickle`, three loops with forked workers gave 40, 40 and 40 records of 100.

**Cause.** The copy's tensors were in private memory, so the parent never saw that workers had taken the state.

**Fix.** A copy moves them to shared memory.

**Test.** `test_a_copied_dataset_applies_a_state_to_one_loop`.

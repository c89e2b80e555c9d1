# `EpochLoader` ignored its dataset's `__iter__`

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A subclass that filtered records was bypassed. A `worker_init_fn` did not find `dataset.batches`.

**Cause.** The loader had begun to read batches by position, through a dataset of its own.

**Fix.** Such a subclass is refused, and the inner dataset has `batches`.

**Test.** `test_a_dataset_whose_iter_would_be_bypassed_is_refused` and `test_a_loader_worker_finds_its_epoch`.

**Cost.** Programs with such a subclass must move its work to `collate_fn`.

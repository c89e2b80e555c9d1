# Under Lightning, wrapped and plain loaders started again, and a subclass could not resume

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** A resume lost 16 of 40 records with a wrapped `EpochLoader`, a plain `DataLoader`, or a stateful one with another batch size.
A subclass whose `__iter__` is a generator trained, and then had its checkpoints refused.

**Cause.** The callback knew only `EpochLoader`s, and gave the start only to iterators that existed before the first batch.

**Fix.** It follows any loader with one position in it, and holds the start for iterators that are made later. A training loop that it
cannot follow is refused as it begins, and one that reads ahead at its first batch. A stateful loader must keep its length.

**Test.** `tests/trainers/test_combinations.py`, and `test_lightning_refuses_another_batch_size_for_a_stateful_loader`.

**Cost.** Plain loaders with workers, and wrappers that read ahead, no longer train under Lightning, even in runs that save only between epochs.

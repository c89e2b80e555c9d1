# Under Accelerate, `dataset.state_dict()` skipped a batch at each resume

**Found by** an independent tester (a model).

**How it showed.** With a prepared plain `DataLoader` without workers, a resume trained on 90 of 100 records.

**Cause.** Accelerate's wrapper reads one batch ahead, and the dataset refused its state only after reads by workers.

**Fix.** It also refuses while that wrapper's loop has not ended, unless a `StatefulDataLoader` asks.

**Test.** `test_a_dataset_that_accelerate_reads_ahead_gives_no_state` in `tests/trainers/test_plain_use.py`.

**Cost.** Such a program needs an `EpochLoader` to save within an epoch.

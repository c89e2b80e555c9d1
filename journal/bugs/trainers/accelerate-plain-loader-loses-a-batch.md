# Under Accelerate, `dataset.state_dict()` skipped a batch at each resume

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** With a prepared plain `DataLoader` without workers, a resume trained on 90 of 100 records.

**Cause.** Accelerate's wrapper reads one batch ahead, and the dataset refused its state only after reads by workers.

**Fix.** It also refuses while that wrapper's loop has not ended, unless a `StatefulDataLoader` asks. At first it also refused
under `skip_first_batches` alone, which does not read ahead, as a tester (a model) showed. And it went by the dataset's own loop,
which ends early on the first of several ranks, and never begins on the others.

**Test.** `test_a_dataset_that_accelerate_reads_ahead_gives_no_state` in `tests/trainers/test_plain_use.py`.

**Cost.** Such a program needs an `EpochLoader` to save within an epoch.

**A mistake.** Going by Accelerate's list of open loops alone missed wrapped datasets, and refused for ever after a `break`, as another tester (a model) showed.
The dataset now notes which wrapper asks, and goes by whether that has given its last batch. Its own end would refuse after a capped loop, as a third showed.

# Accelerate's stateful loader lost a batch at each resume

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** With `use_stateful_dataloader` on N ranks, a resume lost N - 1 batches, or began the epoch again.

**Cause.** The dataset gave torchdata its state even while Accelerate read ahead. That is right on one process. On several, one
reads for all, and Accelerate corrects only torchdata's own counters.

**Fix.** The dataset refuses its state to such a loader. `prepare` asks for it, so the error comes before any batch.

**Test.** `test_two_ranks_refuse_prepared_loaders_that_would_lose_batches`.

**Cost.** These programs need an `EpochLoader` and a `Bookmark`.

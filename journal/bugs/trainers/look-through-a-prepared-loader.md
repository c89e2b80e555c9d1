# A look through Accelerate's stateful loader moved its place

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** With `use_stateful_dataloader` on one process, a look after a load made the loop repeat the epoch. A look within a loop made the next checkpoint count one batch.

**Cause.** A prepared loader reads one batch ahead, so its look passes for a loop. It also keeps a copy of the state from its latest batch, and saves that without asking the dataset.

| option | outcome |
|---|---|
| Take two batches for a look | With one batch left, a look and a whole loop still make the same calls on the dataset, and the copy is overwritten anyway. |
| Wrap Accelerate's `__iter__` too | A fourth library whose methods are replaced. |
| Refuse `use_stateful_dataloader` on one process as on several | It stops plain runs that are exact, and their checkpoints. |
| **Refuse a loop while an earlier one has not ended** | Chosen. Accelerate lists such loops itself, so eshuf keeps nothing. |

**Fix.** The error comes before the loop's first batch, and before the copy is overwritten. A program that looks gets it in its first run.

**Test.** The last two of `tests/trainers/test_saved_looks.py`.

**Cost.** It also refuses a look before the load, and a validation that is cut short, through such a loader. A look after a whole loop that is saved, with no loop after it, is
[still not seen](saved-look-without-a-loop.md).

# Accelerate divided a rank's slices again

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** With `rank=` and `ranks=` given and a prepared `DataLoader`, two ranks trained on 120 of 240 records.

**Cause.** Any given rank lifted the refusal, though only `rank=0, ranks=1` is safe.

**Fix.** While Accelerate runs on several processes, other loaders refuse a dataset of more than one rank.

**Test.** `test_two_ranks_refuse_prepared_loaders_that_would_lose_batches`.

**Cost.** Such a loader is refused even if it was not prepared, as the manual always said.

# Accelerate counted padding twice

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** `gather_for_metrics` gave 24 records of 21, and accumulated gradients were not applied at a loop's
end.

**Cause.** The loader called itself prepared, but did not tell Accelerate which batch is the last.

**Fix.** Each loop registers with Accelerate's gradient state until it ends or is dropped.

**Test.** `test_accelerate_knows_the_last_batch_and_its_padding`.

**Cost.** None.

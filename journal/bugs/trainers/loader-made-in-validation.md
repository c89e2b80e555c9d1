# A loader that was made during `validate` raised in `fit`

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** "Inplace update to inference tensor", if `val_dataloader` kept its loader.

**Cause.** Its shared counters were made in PyTorch's inference mode.

**Fix.** They are made outside that mode.

**Test.** `test_a_loader_that_was_made_during_a_validation_works_after_it` in `tests/trainers/test_plain_use.py`.

**Cost.** Nothing.

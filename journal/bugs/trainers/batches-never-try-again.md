# `Batches` never tried a failed read again

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** After an outage, each `next` raised the stored error for ever.

**Cause.** One generator served the whole loop.

**Fix.** The read begins anew at the same batch.

**Test.** `test_batches_try_a_failed_read_again`.

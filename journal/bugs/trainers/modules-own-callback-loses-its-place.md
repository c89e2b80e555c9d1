# A module's own callback lost the rest of an epoch

Severity: wrong answer. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** A second `fit` trained on 112 of 160 records.

**Cause.** Lightning replaces a callback from `configure_callbacks` at each call, and the new one had no place.

**Fix.** A callback takes over the place from the last one of its trainer.

**Test.** `test_a_modules_own_callback_keeps_the_place_between_calls`.

# Under Fabric, an error before the first save ended a loop in silence

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** A run over folders that saves after each epoch lost the rest of its first.

**Cause.** Whether the loader trains was decided at the error, before anything had shown it.

**Fix.** The next loop decides, and a bookmark counts too. A loader that is never saved, numbered or in a series still passes for a validation.

**Test.** `test_a_loop_that_fabrics_wrapper_ended_at_an_error_is_reported_by_the_next`.

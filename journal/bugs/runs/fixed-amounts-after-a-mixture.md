# Fixed amounts after a mixture repeated records

Severity: wrong answer. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** A run took 0.1, 0.1, 0.1 and 0.3 of a dataset by `mixture`, and was resumed with its match and a plain repeat of 0.3. All of its next epoch had been trained on, and 40% of the dataset never was. No release had the check.

**Cause.** Any jump forward at an equal repeat counted as epochs that the user had skipped.

**Fix.** A jump is a skip only if it is as long as the epochs between would have been.

**Test.** `test_the_last_mixture_as_fixed_amounts_is_no_skip_of_epochs`.

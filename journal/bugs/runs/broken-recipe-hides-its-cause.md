# A broken recipe was only called "not a recipe"

Severity: minor. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** A file that was cut short, empty or in another encoding got the same message as one that never was a
recipe.

**Cause.** The JSON parser's error was dropped.

**Fix.** The message gives the place and the cause. UTF-16 is read in both byte orders.

**Test.** `test_a_broken_recipe_is_refused_with_the_cause`.

**Cost.** None.

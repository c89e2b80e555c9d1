# Python refused a pattern beside a recipe

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** The cluster said that a recipe has its own mixture, though the caller had given none.

**Cause.** The package pins a pattern with its datasets' repeats.

**Fix.** Beside a recipe it pins only the names.

**Test.** `test_a_pattern_may_name_the_sources_of_a_recipe`.

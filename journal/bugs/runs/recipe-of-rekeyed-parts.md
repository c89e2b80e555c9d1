# A recipe called tars different that got new keys in parts

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** Two parts each had a `00000.tar`. `shuffle --recipe` found another digest.

**Cause.** New keys count the earlier tars of one name within a command, and the recipe did not say where parts began.

**Fix.** The recipe lists the first file of each later part.

**Test.** `test_a_recipe_reads_rekeyed_tars_again`.

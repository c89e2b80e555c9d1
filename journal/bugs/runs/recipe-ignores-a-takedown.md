# Beside a recipe, a takedown was ignored

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** A recipe excluded `en:3`, and the list had gained `de:3`. The epoch had that record, without an error.

**Cause.** A given list was sought among all of the recipe's lists, so that renamed sources would work.

**Fix.** A name that one of the sources has, or had in the recipe, must have that source's list. The first fix still let an unknown name borrow any list, as another tester showed,
and brought the same mistake to `--after FOLDER`. Such a name now stands only for a list that no other name does, and that is long or belongs to a resting source.

**Test.** `test_a_takedown_beside_a_recipe_is_applied_or_refused`.

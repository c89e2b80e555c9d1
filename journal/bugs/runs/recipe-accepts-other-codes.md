# A recipe accepted categories in another order

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** A file was written again with `pos, neg` for `neg, pos`. `shuffle --recipe` succeeded, and every code in its shards was flipped.

**Cause.** Rows hold a category's text, so their digest was the same, and the recipe had nothing else.

**Fix.** A recipe has a hash of the categories. It is a field of its own, so that earlier recipes still fit.

**Test.** `test_a_recipe_refuses_categories_in_another_order`.

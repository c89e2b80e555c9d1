# Packed tokens saw masked ones

Severity: wrong answer. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** Records that were padded on the left had 147 targets for 130, and another loss than alone.

**Cause.** `attention_mask` only removed the loss.

**Fix.** Masked tokens move to the end of their record. Beginning a new record wherever the mask changes was weighed, but would split a record at a hole.

**Test.** `test_no_token_sees_a_masked_one`.

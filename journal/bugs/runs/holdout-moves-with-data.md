# Held-out records were trained on after the data changed

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** After one line of 100,000 was removed, 950 of 959 held-out records were trained on.

**Cause.** A record's place in its source decided its side.

**Fix.** `--holdout-by content` lets its bytes decide. Aligned files need the old way, so neither can be the default,
and the flag is required. See [holdout-by-content.md](../../holdout-by-content.md).

**Test.** `test_a_record_keeps_its_side_when_the_data_around_it_changes` in `tests/order/test_mixtures.py`.

**Cost.** Commands with `--holdout` need the flag. By content, a job takes 2 to 9% more CPU time.

**The rule that remains.** By position, a record's place decides, which is what that choice is for. The manual says that it is only for
sources that never change, and `test_a_holdout_by_position_keeps_aligned_files_aligned` holds what it promises.

# An epoch with new weights repeated earlier records

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** After a change of weights, all 10,044 records were repeats, while 55% of the data was unseen.

**Cause.** An epoch started at its number times its own repeat.

**Fix.** `--consumed` gives the start. Nothing else knows which earlier epochs belong to a run. See
[holdout-by-content.md](../../holdout-by-content.md).

**Test.** `test_an_epoch_with_other_repeats_goes_on_where_earlier_ones_ended` in `tests/order/test_mixtures.py`.

**Cost.** Users must add up the earlier repeats.

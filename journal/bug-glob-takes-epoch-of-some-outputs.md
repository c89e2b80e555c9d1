# A glob took in an earlier epoch once one more output had arrived

**Found by** an independent tester (a model).

**How it showed.** `shuffle data/* -o data/epoch-1` gave 490 records for 270, after a third week had joined the two that `epoch-0` was made of.

**Cause.** An output was compared only if its count was that of one other output, or of all others.

**Fix.** It is also compared if its count is the sum of any of the others', or if there are too many sums to try.

**Test.** `test_a_glob_takes_in_no_epoch_of_some_of_its_outputs` in `tests/local/test_listing.py`.

**Cost.** With over a dozen outputs of different sizes beside the new one, the inputs are usually read once more.

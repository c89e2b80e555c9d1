# Concatenated tars were refused with a false cause

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** The output of `tar --concatenate` was called an unfinished download. 0.4.0 read it.

**Cause.** GNU tar closes and pads such a file twice, which leaves up to 21 KiB of zeros.

**Fix.** The refusal names that cause and the way on. Allowing twice the padding was tried, and let a hole of 16 KiB at the end pass: for any such hole, some pair of archives
concatenates to the very same bytes. Losing samples in silence is worse than asking for `:unchecked`.

**Test.** `test_the_zeros_of_concatenated_tars_are_named_as_a_cause`.

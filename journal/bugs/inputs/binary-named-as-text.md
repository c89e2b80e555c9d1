# Binary data that was named as text was cut at each LF

Severity: wrong answer. Fixed in 0.4.0.

**Found by** an independent audit (by a model).

**How it showed.** Random bytes in `a.txt` or `a.tsv` were shuffled as lines. Under any other name they were refused.

**Cause.** Those names were spared, because the tests' own records were lines of random bytes. No user's text looks like that.

**Fix.** They are refused under these names too, and `--format lines` takes any bytes. Stray NULs and invalid UTF-8 still pass without it.
The tests' made-up records no longer hold NUL, and the checker names its format.

**Test.** `test_a_file_that_is_not_what_its_name_says` in `tests/local/test_text_inputs.py`.

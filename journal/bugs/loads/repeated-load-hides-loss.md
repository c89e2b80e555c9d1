# A repeated load said "Already have" of a dataset that had lost records

Severity: loss. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A block's only copy was dropped as damaged. Adding the dataset again exited with 0 and sent nothing.

**Cause.** The check asked only whether a listed holder was live.

**Fix.** It goes by what the workers show, keys and document included.

**Test.** `test_a_repeated_load_is_refused_once_a_block_was_found_damaged`.

**Cost.** A repeated load may ask each holder once.

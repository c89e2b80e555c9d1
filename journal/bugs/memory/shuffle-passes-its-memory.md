# `shuffle` passed `--memory` with many files, shards or row groups, and with large Parquet rows

Severity: failure. Fixed in 0.3.0.

**Found by** an independent audit (by a model), and by an independent tester (a model).

**How it showed.** 100,000 files or shards passed 32 MB. Rows of 20 MB took 748 MB of 250, and so did a footer of 20,000
row groups pass it.

**Cause.** The budget capped its allowance for lists at a 16th of the memory, whatever they took. Footers and the
writer's copies of a row were not in it.

**Fix.** Files, shards and footers are counted by measured sizes, and each writer is given ten times the largest row. If
that does not fit, the command says which `--memory` does. The least memory for Parquet follows from the budget now, so
lists of tokens no longer need 300 MB, and the tests have their first limit of 230 MB back. See also
[listing-passes-memory](listing-passes-memory.md).

**Test.** `test_shuffle_counts_its_lists_against_its_memory` and `test_the_memory_that_a_refusal_names_is_enough`.

**Cost.** Large rows are written by fewer threads. Some commands that ran beyond their limit are refused, and each
Parquet file is asked once more for its last bytes.

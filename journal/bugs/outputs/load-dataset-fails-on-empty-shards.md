# `load_dataset` failed on an epoch with more shards than records

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** It raised an IndexError.

**Cause.** It takes the columns from the first file, even if that is empty.

**Fix.** The card then lists only the shards that have records. `datasets` also cannot read `.tar.zst`, or tars whose
samples have different members. A card's paths cannot name a decompressor, and the members' types would have to be
guessed, so those two remain.

**Test.** `test_shards_may_be_empty`. The card [now refuses](load-dataset-guesses-types.md) all tars.

**Cost.** None.

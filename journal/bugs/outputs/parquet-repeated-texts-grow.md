# Parquet with repeated prompts grew from 1 MB to 52

Severity: minor. Fixed in 0.4.0.

**Found by** an independent tester (a model).

**How it showed.** Each row had one of 50 system prompts of 4 kB. pyarrow wrote 2.4 MB for the same row groups.

**Cause.** The dictionary of a text column ended at 128 KiB, an eighth of Arrow's default, and the rest of the row group was plain.

**Fix.** A column whose first values in a row group average over 128 bytes gets Arrow's 1 MiB there. The rows are shuffled, so those
are a fair sample.

**A mistake.** At first every text column got 1 MiB, on the argument that a row group's dictionaries cannot hold more than its rows. But
their hash tables count too. Eight columns of distinct 4-byte values peaked at 365 MB under `--memory 220MB`, against 164 MB before, and
their shards grew from 151 to 183 MB.

**Tests.** `test_long_texts_that_repeat_are_stored_once_in_a_row_group` and `test_dictionaries_of_short_values_stay_within_memory`.

**Cost.** Long text that never repeats is hashed for 1 MiB of each row group and column, and not for 128 KiB. Such shards have other bytes than
those of 0.3.0, and the same rows and manifest.

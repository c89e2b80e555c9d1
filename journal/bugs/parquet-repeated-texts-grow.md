# Parquet with repeated prompts grew from 1 MB to 52

**Found by** an independent tester (a model).

**How it showed.** Each row had one of 50 system prompts of 4 kB. pyarrow wrote 2.4 MB for the same row groups.

**Cause.** The dictionary of a text column ended at 128 KiB, an eighth of Arrow's default, and the rest of the row group was plain.

**Fix.** Text and binary columns get Arrow's 1 MiB. All dictionaries of a row group together still hold no more than its 8 MiB of rows.

**Test.** `test_long_texts_that_repeat_are_stored_once_in_a_row_group`.

**Cost.** Text that never repeats is hashed for 1 MiB of each row group and column, and not for 128 KiB. Such shards have other bytes than
those of 0.3.0, and the same rows and manifest.

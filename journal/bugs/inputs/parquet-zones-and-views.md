# Time zones were joined, and list views became lists

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** Files of two time zones were joined under the first one, so the instants were right but local dates changed. `list_view` became `list`.

**Cause.** A field's meaning left out the zone, and the shards' schema knew no views.

**Fix.** A field has its zone beside its meaning, and two zones do not join. A longer meaning was the first idea, but stored datasets and recipes hold meanings, and would have stopped
fitting their own files. An empty zone goes with any other, so a dataset of 0.4.0 joins as before, and so do files under `:unchecked` or a recipe. A tester then showed that `:unchecked` must keep the first zone, and that recipes need the zones too.

Keeping list views was built, and taken back. It changed the header that an unchanged file gives, so a load of 0.4.0 could no longer be repeated or repaired, and `load_dataset` could not
read the shards. That was worse than a list with the same values, which the manual now states.

**Test.** `tests/parquet/test_parquet_rewritten.py`.

**Cost.** A run that joins zones needs `:unchecked`. A coordinator has no Arrow, so it cannot learn the zone of a dataset that 0.4.0 loaded.

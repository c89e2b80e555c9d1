# A refused rerun left every record twice in a finished folder

Severity: wrong answer. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** A user compressed the shards of a finished folder, and repeated `export` or `shuffle --cluster`. It wrote all shards again beside them, and then said that the
folder is never overwritten. `DIR/shard-*` then held each record twice, under a manifest.

**Cause.** The look for shards that the manifest does not list came only when the export finished.

**Fix.** Each look at the folder makes it, before anything is removed or written. `shuffle --cluster` makes it before its load too, so that it leaves nothing in the cluster.

**Test.** `test_a_folder_with_compressed_shards_is_refused_as_it_is`.

**Cost.** One more listing of the folder for each look.

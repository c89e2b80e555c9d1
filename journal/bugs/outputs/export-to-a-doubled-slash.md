# An export to `s3://bucket//prefix` overwrote the user's shards

Severity: loss. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** MinIO stores such keys without the extra slash, but lists nothing under that prefix, so the folder
seemed empty.

**Cause.** The export did not look for its own claim in the listing, as `shuffle` does.

**Fix.** It does, and refuses the path before it writes a shard.

**Test.** `test_an_export_to_a_path_that_lists_nothing_writes_nothing`.

**Cost.** None.

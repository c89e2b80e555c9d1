# A late upload replaced the `.idx` of another export

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** An upload of a removed job arrived after another epoch had been exported to the same prefix. Megatron then read that
shard cut at the wrong places.

**Cause.** The index was written without a condition, on the ground that all attempts write the same one. Attempts of another export do not.

**Fix.** It is committed like its shard, unless the name is taken. If either name was taken, the export checks the two, and discards both if they differ.

**Test.** `test_a_late_megatron_index_replaces_none` and `test_an_export_mends_a_late_megatron_index`.

**Cost.** After a writer was killed between the two files, the shard is read once more.

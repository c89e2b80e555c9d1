# Megatron could not open an empty shard

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** Three documents were shuffled into five shards. Megatron maps each `.bin`, and NumPy cannot map an empty file.

**Cause.** Empty shards are valid in every other format.

**Fix.** More shards than documents are refused, by `shuffle` and at a job's submission. Refusing in the writer would have taken one place,
not two, but stored epochs of that kind could then no longer be fetched.

**Test.** `test_megatron_gets_no_empty_shard`.

**Cost.** With a holdout by content a job is judged by its estimate, so a shard can still come out empty there.

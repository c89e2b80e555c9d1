# Shards that the manifest did not list were read unchecked

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** An epoch of 4 shards was copied over one of 8, and gave 1,500 records of 1,000. A decompressed shard
that was cut short gave 613.

**Cause.** A shard whose name was not exactly in the manifest was treated as any file.

**Fix.** Shards are looked up without their suffix of compression. One that is not listed is refused, and so is a plain
one of the wrong size.

**Test.** `test_shards_that_are_left_from_another_epoch_are_refused` and `test_a_decompressed_shard_must_have_its_size`
in `tests/local/test_own_output.py`.

**Cost.** Any other file named `shard-*` in an output folder must be moved before the folder is an input.

# An export never gave up, or gave up at once

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** With S3 gone, eight workers tried for ever. With one long shard, the export failed as soon as its
worker was killed.

**Cause.** It could give up only while no worker was trying, and counted only finished shards as progress.

**Fix.** Bytes count as progress, and patience is checked whenever an attempt fails. Only bytes beyond those of earlier
attempts count, or a store that fails at the first upload would look like progress.

**Test.** `test_an_export_gives_up_although_some_worker_is_always_trying`, and
`test_an_export_outlives_a_failure_late_in_a_long_shard`, which is marked `large`.

**Cost.** None.

# One worker with a wrong clock or a full TMPDIR stopped every export

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** S3 refused that worker, and each repeat picked it again.

**Cause.** Any failure but "unavailable" ended the whole export.

**Fix.** The coordinator checks that the folder is still the export's, and gives the shard to another worker. The export
fails once all have been refused.

**Test.** `test_a_worker_that_the_store_refuses_stops_no_export`.

**Cost.** A refusal that holds for all workers is told only after each has tried.

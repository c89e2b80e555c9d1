# One missing mount left a job to the largest worker alone

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model), in the fix of [missing-file-beside-unlike-workers](missing-file-beside-unlike-workers.md).

**How it showed.** One of six machines lacked an in-place mount, and another had 65 MB of memory where the rest had 64. That one
made every segment. If its disk could not hold the epoch, the job gave way for ever.

**Cause.** The driver took every refusal for a possible lack of memory, and stopped using all workers of that size.

**Fix.** A refused in-place block only takes that dataset's blocks from that worker. If the cause was its memory after all, the
other small workers refuse too, and the larger ones are left.

**Tests.** `test_a_missing_mount_leaves_the_job_to_more_than_the_largest_worker`.
`test_larger_workers_read_the_in_place_records_that_a_small_one_cannot` guards the other cause, and passed before too.

**Cost.** In-place records that are too large for some workers are tried by each of those, and not by one of each size.

# A client that polled never heard how its export ended

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** Asking every few seconds gave `running` for ever, also after a failure.

**Cause.** An outcome was told only to a request that was open at that moment, and the next one began the export again.

**Fix.** An outcome waits a day for its caller. [publishing](../../publishing.md) has the options.

**Test.** `test_a_caller_that_never_meets_the_end_of_an_export_is_told_of_it_and_reads_nothing_twice` and
`test_a_failure_is_kept_for_a_caller_that_is_away`.

**Cost.** A coordinator keeps 8 bytes a shard until then.

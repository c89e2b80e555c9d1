# A small holdout with a large repeat stalled workers

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** `--only-holdout` of ten records in a million, repeated a million times, stayed at 1% and kept another
team's job waiting.

**Cause.** The holdout was drawn anew for every appearance of every record, 10^12 times.

**Fix.** For a source that appears more than 16 times, the holdout is drawn once, and only the stretches that it keeps
are repeated. A rebuild of such a source reads all those records without first trying each appearance's key.

**Test.** `test_a_tiny_holdout_costs_nothing_for_the_repeats_of_the_rest` and
`test_a_holdout_of_a_source_that_is_repeated_often`.

**Cost.** None. The output is the same. On a cluster, a holdout by content is still planned for all appearances of
all records, since equal records may all fall into it. Such a job then has very many empty tasks.

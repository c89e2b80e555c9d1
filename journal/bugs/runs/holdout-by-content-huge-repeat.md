# A small holdout by content with a huge repeat took minutes on a cluster

Severity: minor. Fixed in 0.3.0.

**Found by** a developer (a model), while fixing another bug.

**How it showed.** A million lines with `--repeat 100000 --holdout 0.000005 --only-holdout` give some 500,000 records.
By position the job took 1 s. By content it was a fifth done after 45 s.

**Cause.** Equal records fall on the same side of a holdout by content, so the job was planned for every appearance of
every record, here 10^11.

**Fix.** Such a job first counts its records, and is planned for those. A rebuild takes the count from the job's record.
Planning for the likely number would have failed datasets with many equal records.

**Test.** `test_a_tiny_holdout_costs_nothing_for_the_repeats_of_the_rest` and
`test_a_holdout_by_content_that_is_counted_first_is_rebuilt`.

**Cost.** One more partitioning, only for a holdout by content of a source that is repeated over 16 times.

# A recipe could not read some unchanged files again

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** `shuffle --recipe` failed for a job of one dataset with `keep-headers` and one with `skip-headers`. It
also failed for Parquet files like `web/lang=en/000/a.parquet`.

**Cause.** A recipe had one `read_as` for all files. It also lists single files, and a partition above a plain folder is not
looked for from there.

**Fix.** `skip_headers` lists the files that differ from `read_as`. A column that is asked for by name may be any partition
in the path.

**Test.** `test_each_table_is_read_as_it_was` and `test_a_partition_above_a_plain_folder`.

**Cost.** None.

**Second fix,** after another independent tester (a model) tried the first. A recipe also forgot `:ignore-index`. Since
digests judge the files, recipes and audits no longer look for signs of damage in them.

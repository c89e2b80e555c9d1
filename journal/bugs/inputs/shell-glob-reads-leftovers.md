# A shell's glob read Spark's leftovers as records

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** An unquoted `out/*` gave 200 records of 100 if a failed attempt had left `_temporary/`, and 101 with
Databricks' `_committed_1`.

**Cause.** Names that begin with `_` were left out only inside a folder, and the shell names them one by one.

**Fix.** The names that Hadoop and Spark use are left out and counted, unless they are the only input. Leaving out every
named path with `_` would drop data that somebody meant.

**Test.** `test_a_shells_glob_reads_no_leftovers_of_spark` in `tests/local/test_listing.py`.

**Cost.** To rescue the files of `_temporary/`, give that folder or a quoted glob as the only input.

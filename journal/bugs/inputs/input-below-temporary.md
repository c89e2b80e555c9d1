# An input vanished if a folder above it was named `_temporary`

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** `shuffle _temporary/me/web books` read only `books`, and counted one file as left out.

**Cause.** The fix for Spark's leftovers under a shell's glob took any such folder in a path for Spark's.

**Fix.** Only Hadoop's own layout counts: a folder of attempts right below `_temporary/`, and files right in `_spark_metadata/`.

**Test.** `test_a_folder_that_only_has_the_name_of_sparks_hides_no_input` in `tests/local/test_listing.py`.

**Cost.** Nothing. Data below `_temporary/0/` is still left out and counted, unless it is the only input.

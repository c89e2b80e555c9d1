# Long packed rows took gigabytes

Severity: minor. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** A reader of rows of 32,768 tokens grew by 2.1 GB.

**Cause.** A window was copied into one table, and all its rows were built at once, as int64.

**Fix.** Rows are built a million tokens at a time, which left 807 MB. The window also stays in the tables that it was read in.

**Test.** `test_a_batch_builds_only_some_rows_of_its_window`.

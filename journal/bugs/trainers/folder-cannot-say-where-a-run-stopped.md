# `stop_at` failed on a folder

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** A run on a folder could not learn the position for `--after`.

**Cause.** It asked `locate`, which needs a job.

**Fix.** A folder finds the document through its index.

**Test.** `test_a_folder_says_where_a_run_stopped`.

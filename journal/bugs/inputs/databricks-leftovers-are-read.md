# Files that Databricks had overwritten were read

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** In an imitation of such a folder, the old and the new records were both shuffled. So they were in an Iceberg table whose metadata was compressed.

**Cause.** Only the markers `_started_*` and `_committed_*` say which files count, and names that begin with `_` are left out.

**Fix.** A file with a write's id in its name is compared with the markers in its folder. The first fix missed the files of a retried task, which only the list of added files shows, as a tester found.
The rules are those of Databricks' public pages; no real folder was at hand.

**Test.** `tests/local/test_uncommitted_files.py`.

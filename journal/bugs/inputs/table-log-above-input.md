# Hudi and Delta tables were read with their deleted rows

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** `shuffle trips/*` on a Hudi table with plain partition folders gave 190 rows for 90, and exited 0. So did a Delta table with
random prefixes, and one whose own folder was named `source=web`.

**Cause.** The log was looked for only from the given folder down, and above it only through `key=value` folders, which were themselves skipped.

**Fix.** Every folder above a file is asked, up to the root. It lists `_delta_log/` and `.hoodie/` directly, since listing a bucket's top may be slow or denied.

A second tester (a model) reached a table through a link, and had plain files refused in a table's `_export/` and beside any `*.metadata.json`.
The real path is now searched too, a hidden folder ends the search, and Iceberg's files must have their number.

**Test.** `test_a_tables_log_is_found_anywhere_above_the_input`.

**Cost.** Two small listings for each folder. A folder that may not be listed counts as having no log.

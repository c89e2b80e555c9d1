# A long marker of Databricks took `shuffle` past its memory

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** Beside a marker that lists 50,000 files, `shuffle` of one of them took more than its 32 MB.

**Cause.** Each name was kept three times: in the text, in its JSON and in a set.

**Fix.** The parser keeps only the names of the files that were given.

**Test.** `test_a_marker_of_very_many_files_is_read_within_the_memory`.

**Left.** The marker's text and the folder's names are still held once, at about 100 and 170 bytes a file.

# A load in place judged files by their links' targets

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** With links to blobs without extensions, a load in place tore quoted TSV rows, took a JSON array for
one record, let a key in twice and drew other new keys. A stored load did not.

**Cause.** For a team, the worker replaces each path by where it leads, and the readers then saw only that name.

**Fix.** A file keeps its given path beside the resolved one, and is judged and named by it.

**Test.** `test_a_file_in_place_is_judged_by_the_name_of_its_link` and
`test_new_keys_in_place_follow_the_name_of_the_link` in `tests/cluster/test_same_records.py`.

**Cost.** A team's dataset in place lists each path twice.

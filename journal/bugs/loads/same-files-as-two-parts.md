# The same files were loaded as two parts

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** Two tasks ran `dataset add --part` on one shared folder, and every record was in the dataset twice.

**Cause.** Nothing compared the parts.

**Fix.** A part is refused if it has the records of another, or shares a file with one. See
[parts-and-splits.md](../../parts-and-splits.md).

**Test.** `test_no_file_is_loaded_as_two_parts` in `tests/cluster/test_load.py`.

**Cost.** Data can no longer be repeated by loading it twice. `--repeat` does that.

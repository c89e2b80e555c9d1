# `shuffle --after JOB` refused a new source for the name of its file

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** A job's source had moved, unchanged. A new source beside it also had a `part-00000.txt`, and was refused as that source with other records.

**Cause.** [The fix](takedown-ends-with-a-reload.md) for a changed file at another path took every input with a file of the same name for that dataset.

**Fix.** A file's name counts only if no input has the dataset's own name.

**Test.** `test_a_new_source_may_have_a_file_named_as_one_of_a_moved_source`.

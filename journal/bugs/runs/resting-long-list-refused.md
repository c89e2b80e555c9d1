# After a folder, a resting source's long list was both needed and refused

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** Without the list, `shuffle --after` asked for it. With it, it said that its source was none of the inputs.

**Cause.** A folder holds only the hash of a long list, and the check of names knew only the new inputs.

**Fix.** A list that the folder inherits needs no input of its name.

**Test.** `test_a_run_goes_on_after_a_folder_whose_source_rests`.

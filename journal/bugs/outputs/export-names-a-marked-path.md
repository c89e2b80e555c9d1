# A refused export named a path that does not exist

Severity: minor. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** A team with a root was told that `resolved:/shared/epoch` was not empty.

**Cause.** That mark makes file calls refuse links, and their errors repeat the path as they got it.

**Fix.** The coordinator takes it out of an export's error, and of what the export waits for.

**Test.** `test_a_refused_export_names_the_folder_as_it_is`.

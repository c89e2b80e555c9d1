# webdataset ended a shard short with no error

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** When a worker died, the manual's recipe sometimes gave part of a shard and ended normally.

**Cause.** `tarfile` takes an end at a header for the archive's end, and webdataset only polls curl, which may not have
exited yet.

**Fix.** The recipe downloads with urllib3, which raises an error when a body is shorter than its length.

**Test.** `test_the_manuals_recipe_for_webdataset_never_ends_short` runs the manual's code.

**Cost.** Programs must take up the recipe.

eshuf cannot prevent this, since a killed server does not choose where its answer ends. `pipe:eshuf cat` is polled in
the same way.

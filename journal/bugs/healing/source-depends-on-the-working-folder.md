# A source was lost with the working folder, or when a link was turned

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** A cache of `../web` could not be read again once the working folder was deleted. The same held for
files in place, and for a cache that was loaded through a link such as `current`, once that led elsewhere.

**Cause.** The path was stored as it was typed, after the working folder.

**Fix.** A load resolves `..`, and also stores where links led. A worker takes the file from there if it is still as it
was listed, and otherwise by the given path. For a source of 0.4.0 it tries the path with `..` taken out.

**Test.** `test_files_do_not_depend_on_the_working_folder` and `test_a_cache_outlives_a_link_that_is_turned`.

**Cost.** A load resolves each local path once, and a document has a second path for each linked file.

**What was considered.** Storing only the real path would break where machines have the same link to different mounts,
and where files move together with their link.

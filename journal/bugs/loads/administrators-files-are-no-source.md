# The administrator's local files are no source

Severity: failure. Open.

**Found by** an independent tester (a model). 0.5.0 does the same.

**How it shows.** All holders of a block are lost, while the loaded file is unchanged and seen by all workers. A team with a root gets the block back, and the administrator's dataset is `damaged` until the load is repeated.

**Cause.** `NoteSources` asks for a listed root, and ignores `roots.anywhere()`. That is an oversight: coordinators and workers read the administrator's caches again from anywhere, and digests prove whatever is read.

**Tried.** Adding `roots.anywhere()` there makes the test pass. But most black-box tests load files as the administrator and leave them in place. With a source, those that lose blocks by a bad drain or repair would pass unnoticed,
and those that want a damaged block wait for ever, such as `test_a_repeated_load_replaces_a_block_that_was_found_damaged`. They must first load through a pipe, or as a team without roots.

**Test.** `tests/open/test_open_administrators_sources.py`.

# Workers could not read an ordinary zstd file again

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** A file of `zstd -19` under a root loaded without a word on workers of 1 GB. Once its blocks were
lost, jobs failed and the dataset was damaged.

**Cause.** The client allows a window of 2 GiB. A worker allowed 1/128 of its memory, because the window lay on its
small heap.

**Fix.** A larger window lies in task memory. A refusal says what the frame needs, and the worker tries again with just
that, so that it still fits beside a job. Workers of 64 MB read `zstd -19`, and those of 1 GB read `--long`. A load
judges by the smallest worker. Beyond the limit `--cache` is refused, and another load says that the file is no last
copy.

**Test.** `test_ordinary_zstd_windows_are_read_again` and
`test_a_load_tells_of_a_window_that_is_too_large_for_the_workers`.

**Cost.** It uses `ZSTD_initStaticDCtx`, which zstd exports but calls experimental. A client begins a unit once more if
a frame passes the workers' limit.

**What was considered.** Only raising the limit cannot work: pages that the pool gives back still count against
`RLIMIT_DATA`.

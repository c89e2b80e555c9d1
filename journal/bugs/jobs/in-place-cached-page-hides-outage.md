# A cached page hid a mount's outage, and an in-place job failed

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A device gave I/O errors for every read for a while, and the first page of each input file was in the page cache.
The job failed after 30 s with its input intact. With nothing cached, it waited.

**Cause.** Since the fix in [in-place-bad-sector-never-ends](in-place-bad-sector-never-ends.md), `TouchFiles` falls back to a file's first byte. It took a cached
byte for proof that the mount answers, so the job started again at once and used up its four tries.

**Fix.** Before each probe, the worker asks the kernel to drop the 2 MiB around that byte (`POSIX_FADV_DONTNEED`).

**Test.** `tests/faults/test_cached_input.py`. Its cache is a stand-in, in `hanging_mount.c`.
The finder's script, with one file on ext4 on a loop device, now waits out an outage of 50 s and commits.

**Cost.** One more open for each probe, and up to 2 MiB to be read again.

**What remains.** The kernel keeps pages that are dirty or that a process has mapped. See [in-place-mapped-page-hides-outage](in-place-mapped-page-hides-outage.md).

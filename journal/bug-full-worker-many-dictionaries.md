# A full worker cannot serve epochs with many dictionaries

**Found by** an independent tester (a model).

**How it shows.** An epoch mixes 30 compressed datasets on workers of 64 MB, and another program fills the disks. A
shard over HTTP gets a 429, "No space left on device", and Python and `verify` fail too. `eshuf cat` works, since it
decodes by itself.

**Cause.** `Codebook::Add` writes dictionaries beyond 1/32 of `--memory` to a scratch file, and cannot go on if that
write fails.

**Fix.** None yet: it is open.

**Test.** `test_a_full_worker_serves_an_epoch_with_many_dictionaries` in `tests/open/test_open_full_disks.py`, which is
expected to fail.

# A full worker could not serve epochs with many dictionaries

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** An epoch mixed 30 compressed datasets on workers of 64 MB, and another program filled the disks. A
shard over HTTP got a 429, "No space left on device", and Python and `verify` failed too. `eshuf cat` worked, since it
decodes by itself.

**Cause.** `Codebook::Add` writes dictionaries beyond 1/32 of `--memory` to a scratch file, and could not go on if that
write failed.

**Fix.** Such a dictionary is borrowed from a coordinator for each use. Decoding runs on a thread that cannot wait for
that, so it leaves those records out, and is repeated once for each dictionary that it missed. A scratch file that is
damaged or unreadable is treated alike. After 30 s the worker tries its disk again.

**Test.** `test_a_full_worker_serves_an_epoch_with_many_dictionaries` in `tests/faults/test_disks.py`, and the tests of
`StoredEpoch` with lent dictionaries.

**Cost.** While the disk is full, each step of a read asks a coordinator once for each such dictionary. At most four are
in memory at once.

# `backup` failed beyond 512 MiB of metadata

Severity: failure. Fixed in 0.4.0.

**Found by** an independent tester (a model), by reading. A developer (a model) then showed it on one node.

**How it showed.** With 550 CSV datasets whose headers take 440 kB, etcd's file had 666 MB of its 2 GiB, and `health` passed. After 37 s,
`backup` failed with "the body is larger than 1.1 GB". The coordinator had reached 3.8 GB of memory.

**Cause.** A backup was one answer with its values in hex, and the HTTP client holds no answer of over 1 GiB.

**Fix.** The command fetches pages of about 4 MiB, all at one revision of etcd and in the order of restoring, and writes each to the file as it comes.
`restore` reads the file twice, an entry at a time: first for its checksum, and then to send it. The pieces of a wide value are deleted once it is stored,
since etcd would otherwise need room for such metadata twice. The file's format is the same.

**Not taken.** A higher limit would only move the failure to memory. One streamed answer could not go on at another coordinator, and the router has no such answers.

**Measured,** once, on a busy machine, with 200 such datasets: the file had 519 MB, and the command's memory peaked at 156 MB. No backup of over 512 MiB of metadata
was run, for lack of disk. With 80 datasets, a file of 207 MB was restored by a command of 29 MB.

**What is left.** The coordinator still reached 1.1 GB, and etcd 3.1 GB. With no backup at all they reached 0.7 and 0.8 GB, probably in the comparison of the members, whose
pages are limited by count and not by bytes. `GET /v1/backup` without `page` still holds everything at once.

**Test.** `test_a_large_backup_comes_in_pages_that_show_one_moment` in `tests/faults/test_restore.py`.

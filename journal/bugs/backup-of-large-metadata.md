# `backup` fails beyond 512 MiB of metadata (open)

**Found by** an independent tester (a model), by reading. A developer (a model) then showed it on one node.

**How it shows.** With 550 CSV datasets whose headers take 440 kB, etcd's file had 666 MB of its 2 GiB, and `health` passed. After 37 s,
`backup` failed with "the body is larger than 1.1 GB". The coordinator had reached 3.8 GB of memory, and etcd 3.2 GB.

**Cause.** A backup is one answer with its values in hex, and the HTTP client holds no answer of over 1 GiB.

**Why it is open.** A higher limit would only move the failure to the memory of the coordinator and the command, which each hold the backup
several times over. And no restore of that size has been tried: a backup that cannot be restored is worse than one that fails. A cure
would stream the backup and its checksum.

**Test.** `test_a_backup_may_be_as_large_as_the_metadata` in `tests/open/test_open_restores.py` is expected to fail. It pads a small
backup, since the real case takes minutes.

# eshuf's own data filled the disk that it shares with etcd

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** Loads filled the disk down to the workers' reserve. etcd's log went on growing, all three members
died, and nothing could be removed without them.

**Cause.** The reserve allowed for rebuilds, and not for etcd.

**Fix.** For each member on its file system, a worker leaves 512 MiB, or a tenth of a small disk, out of the space that
it sees.

**Test.** `test_workers_leave_room_for_etcd_on_its_disk` in `tests/faults/test_disks.py`.

**Cost.** Up to 1.5 GiB less room under `cluster up`, and 512 MiB on a metadata host.

**What is left.** Metadata of several hundred MB outgrows that room, so such clusters should give etcd a disk of its
own.

# A member erased its metadata to join another cluster

Severity: loss. Fixed in 0.3.0.

**Found by** an independent tester (a model), in three ways.

**How it showed.**

1. All three hosts started once on empty folders, and were then restarted on the right ones, one at a time.
2. One host started with only its own name in `--coordinators`, and the other two restarted.
3. After a restore, one host came back with its disk from before. That log had the later term, and won the election.

In each, every copy of the true metadata was deleted, and `health` passed.

**Cause.** Nothing told one founding from another. etcd derives its cluster id from the members' addresses and a token, and
the token was always the default. A member dropped its disk for any quorum, and compared logs of unrelated histories.

**Fix.** Founders agree on a random token, so etcd's own id is the identity, and etcd itself refuses messages of another
cluster. The launcher reads that id from its log. It gives up its disk only for a quorum with the same id, or for one that has
restored a backup, and in that case it moves the data aside. It counts any other member as an empty disk. Existing clusters
keep the id that they have, which differs from every new one.

Ways 1 and 3 look alike from the disks: in both, one old log faces a newer quorum. Waiting in both would break the promise that
an old disk rejoins unaided, so the restore's own records decide. A member that rejoins its own cluster still deletes its old
data: that quorum holds every committed write, and a second copy could fill the disk.

**A wrong step.** I took a quorum whose list has one member for a stranger, and read that list before I asked for the quorum.
etcd lists its members one by one while it replays its log, so a true member sometimes passed for a stranger, and two members
that were behind could start together. `test_old_disk_and_lagging_member_cannot_outvote_the_newest` caught it. The list is now
read afterwards.

**Tests.** The first three of `tests/cluster/test_etcd_identity.py`, which failed before, and the `EtcdStart` unit tests.

**Cost.** If an operator begins anew without a restore, a disk of the former cluster waits until it is moved away. Two clusters
that were both founded by 0.2.0 on the same hosts still share an id.

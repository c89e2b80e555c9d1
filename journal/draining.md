# Draining, and restoring after healing

## Three ways in which "can be stopped" was false

- **A load that began earlier** still had the worker in its grant. The healer looked only for blocks that
  were there already, and a slow producer had sent none yet.
- **A report from an earlier drain** was still in etcd when the worker was drained again.
- **A worker that was switched off** counted as gone, and nobody needs what is gone, even the last copies.

For loads there were two options. The worker could refuse new blocks once it drains, but it would have to
remember that through a restart, and learn of an undrain in the right order. Or loads could be registered,
as jobs are, and the drain could wait for those that are older than it. Registering won, since
[reclaiming](reclaiming.md) needs to know the loads as well. Its price is that a long load holds a drain up
even if it no longer uses that worker, and a killed one for two minutes.

That left a coordinator that wakes from a pause and starts a job before it has heard of the drain. Reading
the drains at every start would cost each small job a round trip. Instead a job or load waits unless its
coordinator's news is under 1.5 s old, and the healer waits that long before it lists them.

A drain is known by the revision of its key, so an old report matches nothing. A silent worker is needed
while anything at all is missing, since after a restore it may hold copies that no list mentions.

At first the simulator did not notice when the wait for loads was taken out, in 2,000 seeds. Its loads last
a fraction of a second and a drain at least two. It now pauses the users during half of the drains, and
checks that no older load is under way. That finds the planted bug, but only in about one seed of 2,000. With a tenth
of the seeds given an operation during a load, it finds it in 16.

## After a restore

Every repair saves a new document and points the record at it. So a backup names a document that nobody has
kept up, and after enough disks are replaced it is gone too, with all the holders that it lists.

Keeping every old document healed would grow without bound, and would still list the wrong holders. So the
healer looks on all workers for any document of that owner that describes the same records. For a dataset,
the parts' digests in the backup say which do. It then lists the blobs where it finds them.

My first rule took another document as soon as the 15 s of grace were over. In one seed with a single copy,
the document's holder was only restarting, and the older document that replaced it did not list a block on
that same worker. Nothing was lost, since the search finds the block again, but the list had got worse. A
holder that this coordinator has heard now gets ten minutes.

What was added after the backup has ids that the restored metadata has never heard of, so no worker was ever told to
delete it. Deleting it at the restore would be wrong if the operator had picked too old a backup. So `eshuf orphans` lists
it, and removes it on request by moving each issuer's watermark past it. That is the workers' usual way to delete, so
one that is away follows when it returns. It lists no sizes, since that would open every blob.

## A drained machine hid a missing one

One simulator seed in 100,000 committed a document with one copy where two were owed. A restarted coordinator
compared the machines that it had heard, drained ones included, with the remembered count, which leaves those
out. It heard two machines of three and a drained one, lowered the count to two, and later took one live
machine for half of the cluster.

Leaving drained machines out of the comparison altogether would keep a drain from lowering the count for the
first ten minutes of a coordinator's run. Storing the machines' names would be exact, but changes a stored
format. So drained machines are left out until the coordinator has seen a drain begin or end with nobody
missing. If a drain comes while a machine is still unheard, the count can stay too high for up to ten minutes,
which only makes writes wait.

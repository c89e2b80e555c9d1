# One meaning of a good copy, and one gate for deleting

## The problem

Reproductions against 0.2.0 lost confirmed data in five ways, and each lay between two ways of counting copies.

| who counted | what it went by | what it missed |
|---|---|---|
| the commit rule | listed holders and heartbeats, blob by blob | two silent machines that shared no blob each passed for "the only one" |
| the healer | names in a folder | a sector that gives EIO, and other bytes under the right name |
| a drain | the healer's count, which settles for the machines that answer | a rebooting machine made two copies look like enough |
| deleting | the same names, and the number of machines in etcd | a half-restored etcd has neither the parts nor that number |

## What counts

`Survey::Of` is now the only function that counts. A worker reads each blob's trailer when it is asked what it has,
so a copy is known by name, size and CRC.

| how to know size and CRC | why not, or why |
|---|---|
| a table in the worker's memory | small workers have none to spare, and it would vouch for a disk that has failed since |
| read every trailer at each summary, every 5 s | one read for each blob that a worker holds, all day long |
| read them only when one owner is surveyed (chosen) | the summary stays a hash of names, which only says where to look. A restart changes it too |

A commit cannot ask 800 workers. It uses the same function, but takes a holder's word from when it was listed, for as
long as its heartbeats show the same run, no new damage and a working disk. Only a worker that is in doubt is asked,
which in a healthy cluster is none. I also considered going by the healer's report. That is out of date after every
restart, so all jobs would have made three copies just when a machine is missing.

## An unreadable copy is not deleted

My first plan was to drop it, as one with a wrong checksum is. But a checksum proves that the bytes are wrong, and EIO
proves nothing. If a shared store fails for a second, a reader goes from holder to holder, and each would drop its
copy. So the worker only sets the blob aside, in memory. It no longer counts, is read whole before it counts again, and
goes through the gate like any surplus. The planted bug `unreadable-blobs-dropped` is that first plan.

`health` names the disk while such a blob is there, or while a small write fails. It says nothing of a sector that has
been healed, since nobody could then make it pass again; the metric of damaged blobs keeps that.

## The strict check on deletions

The simulator had excused the deletion of confirmed segments under an old etcd, and for one second after. An old etcd
has the job commit again, with other cuts, and the true segments then look like leftovers.

| option | why not, or why |
|---|---|
| make a permit end with its connection, or confirm it once more | a message that is in flight still arrives. Only not deciding is safe |
| wait ten minutes before deleting | passes the simulator, whose old etcd lasts 150 s, and nothing else |
| tell the documents apart by the job's attempt | the attempt goes back with etcd |
| keep whatever any document on the workers lists (chosen) | uploads had this rule already, so it is one rule for all |

Both excuses are gone. The price is that a document that was saved and never recorded keeps its own segments until the
epoch is removed. That takes a takeover at the instant of a commit, and the new driver adopts most segments anyway. The
simulator's check of surplus now allows for just those.

The segments of a job that gave way go through the same gate, so the workers' own deletion of them is gone. An owner
that is finished is still deleted whole and without a permit, since nobody can come to count on it again. That census
is not renewed during a restore.

Shutting the gate during a restore was not enough for the interrupted restore. A whole restore of an older backup loses
the same blocks, since the machines that it has not heard of yet are unknown to it. So a restored upload is never swept.

## Machines by name

With the new rule, 5 of 10,000 seeds kept leftovers, and the two that I traced had drains. The remembered number of
machines was too high in those, which [draining.md](draining.md) had accepted as only a delay. etcd now holds the names,
which is exact, and the special case for drains is gone.

## Clocks

A lone coordinator had only its own clock. Remembering the others' would not survive its own restart. Heartbeats now
carry each worker's time, and the median machine has a vote. I first asked for more than half of the machines, and the
checker found epochs that outlived their expiry after two of four were lost. Two are enough to outvote one wrong clock.

## Room to rebuild

Six full disks of epochs without spares cannot be read from four. Either those epochs are a cache, and a reader's
rebuild evicts another segment, or the room is kept from the start. Evicting deletes the only copy of confirmed data,
which is what the gate exists to prevent. So the healer works out a share of each disk, and the workers pass it on to
all coordinators and to loads. It costs little where it matters, 2.6% on 100 machines, and much on six.

## Immutable documents: not built

Places could come from the workers' summaries, and documents would never change. A reviewer put the saving at 1,000
lines. I did not build it, for three reasons.

- Every coordinator would need an index of over a million copies for each full dataset, and would have to fill it from all
  workers before its first read. Today it fetches one document.
- None of the losses came from rewriting documents, and the gate's fence would remain for loads and restores.
- Readers, drivers and the simulator's own checks all go by listed holders, and all were being changed at the time.

What did go: two of the three ways to count, the bulk copier and the second copy engine for segments, the worker's own
deletion of segments, and three near-copies of "rewrite a document", for datasets, parts and epochs.

## Costs that were found on the way

| | before | after | method |
|---|---|---|---|
| coordinators' CPU for each repaired epoch, with 2,500 and 40,000 kept | grew with the cache, which was scanned at each insertion | 1.9 and 1.8 ms | one wiped worker of six, on a shared machine |
| rebuilding an epoch of 3,000 datasets, whose job takes 0.57 s | 40 times the job, as reported | 0.4 s | 20 epochs, wall time on a shared machine |

The rebuild had read and surveyed each dataset in turn, for each epoch. The healer already knows which datasets have lost
blocks, so it asks nobody, and that also ends the retries of an epoch that cannot be rebuilt.

## Mistakes that the new faults found

- Drafts stayed for good on a disk that was read-only when their writers ended. The disk's test now removes them.
- I left the silent holders of a lost segment out of what a drain waits for. One seed in 10,000 had that holder answer
  again just before the verdict.
- A tidying that missed a silent worker forgot its surplus. Each is now followed by a look.
- Surplus copies stayed if a rebuild listed them just after a tidying, which had noted that state as tidy.
- Only a whole new shuffle still asks the holders of every block first. Without that, readers waited for one that could not end.
- A load tried the two workers of a hung machine in turn, and never again a machine that had failed once before.
- The simulator's wrong blob could have the right bytes, since empty segments are all alike.

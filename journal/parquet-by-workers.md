# Workers write Parquet

**Workers do not write Parquet in the product.** To have that, revert the commit "Take out Parquet exports by workers". Rows that workers read still go through shared memory.

## The problem

The client made every shard of Parquet. So `shuffle --cluster` read on all machines and wrote through one link and one machine's cores, however large the cluster was.

## The options

| option | verdict |
|---|---|
| Workers write the shards, and the client finishes the folder. | An export trusts only shards that it has written or read, so the client would read them all back. |
| The helper process stores the shard itself. | It would need the claim, the parts' memory and the rules for giving way, all a second time. |
| The helper only encodes, and the worker stores its bytes as it does any shard's. | Chosen. All else is the usual export, with its faults and its tests. |

The helper is the one that reads Parquet, with the same leases, so many small shards do not each start a process. No list says how large an epoch's largest row is. So a shard
first gets a helper for usual rows, and after that one's failure a helper for the largest that a worker takes.

I had thought that a coordinator needs no Arrow for an export. But a folder's claim and card hold a hash of the shards' schema, which only Arrow can make of
several. A single load has made it already, so only joined schemas are refused. `export` stays with the client unless it is told otherwise, since it then needs no root and no keys on the workers.

## Results

On one machine there is no link to save. With the data going through a socket, `bench.first_epoch --shapes parquet` took 5.5 and 6.0 s on 32 cores, in turn with 6.7 and 5.9 s before. The floor took 3.5 and 2.6 s.
**The gain on several machines was not timed.**

In that profile, waking the other side of the sockets took 6.7% of all time, and copying through them 4%. So rows and files now go through shared memory, and the socket carries only messages.
In turn on a busy machine, with 0.78 GB, that saved 3 and 5% of the cluster's CPU time, and 28% of its context switches. It was not timed on a quiet one.

Keeping a helper past its 2 s while nobody waits for memory saved a sixth of its page faults, and no CPU time that I could tell from noise. I left the limit, which also bounds what a helper's heap can gather.

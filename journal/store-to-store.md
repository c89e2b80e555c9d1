# From a store to a store

## The problem

Loading 6 GB from MinIO, shuffling it and exporting it took 4 to 6 times as long as a plain copy with `curl`, and should take 3.
A load of 160,000 compressed files had no timing on a quiet machine.

## Where the time went

This is `python3 -m bench.faults.with_store one-job --records 20000000 --shards 128 --machines 8 --memory 1GB` at `f2080d2`, in its best of five rounds.
The machine has 32 cores, and also runs the store.

| step | seconds | CPU-seconds of the workers | of the store | of the metadata hosts | of `curl` |
|---|---|---|---|---|---|
| plain copy | 1.46 | | 24 | 1 | 16 |
| load | 1.13 | 13 | 8 | 1 | |
| job | 1.79 | 33 | | 2 | |
| export | 2.56 | 27 | 23 | 5 | |

I had expected waits: a shard's next part was not made while the last was sent. But 22 to 29 cores were busy in every step, except for about 0.3 s of the
load and 0.3 s of the export. So on one machine the target is a budget of CPU time, of about 110 s.

## What changed

| change | why |
|---|---|
| A part gets an MD5 only once the store has refused one without. | It costs 1.6 CPU-seconds for a GB, and only Object Lock wants it. Whole objects and unsigned requests still have one. |
| Four parts of a shard are under way at once. | A distant store gives one connection far less than a link. On one machine there is little to gain. |
| Parts wait in a worker's spare memory. | Four files for each shard cost fresh pages and two more copies, and can reach a disk. |
| All TLS clients share the system's authorities. | Each had its own copy. A worker of 32 MB now peaks at 27 MB in an export over TLS. |
| An object of up to 1 MiB is asked for whole. | The first 64 KiB had a request of their own. |

**Not built.** A CRC-32 in place of the signed SHA-256 would save 0.7 CPU-seconds for a GB at each end. But stores that do not know it would still need both
other sums, the bytes would no longer be signed, and I could test it only against MinIO.

## Requests for each shard

Besides its parts, an export made 21 requests for each large shard. The coordinator made 12 of them after the last shard, 32 at a time. For 65,536 shards at 15 ms
each, that was six minutes (calculated). It now asks for a shard's size once less, and has 64 reads under way, which is near the 5,500 a second that S3 allows
a prefix. That makes three minutes (calculated).

I counted 17.3 requests a shard before and 16.3 after, for 128 shards that each fit one request. With a delay of 1 s for each request about a shard, the time
after the last upload fell from 46.8 to 24.8 s, in one run each. Four seconds of that are the request that was saved, and the rest the 64 at once.

**Open.** The coordinator reads each shard's note twice, with four requests each time. Those guard against late writers, so I left them.

## The limit for many files

A plain download was the wrong limit, since two thirds of the workers' time goes to zstd and a ninth to gzip. The benchmark now adds the time that all cores
need to do only that, with the same libraries, to that of listing and downloading the files.

## A trap in measuring

The same job took 32 CPU-seconds in one round and 56 in the next, and the store 23 or 45 for the same export, while the copy and the load stayed the
same. Those two reuse pages that were just freed, and the others need new ones. My guess is that a virtual machine must first get those back from its host.

Touching 12 GB of free memory before each step did not help. It ran on one core, and the only timed run with it reached its limit of 120 s after the job,
either in the touching or in the export. I took it back. Smaller exports from 2 and 8 such workers ended as usual.

## Results

**The target of 3 is not shown.** The last timing, with all changes but the parts in memory, was on a host that others kept busy. Its three rounds gave 3.1, 4.1 and 5.0
times the copy. Variants of the export ran once each there. These are the rounds in which the job took 56 to 62 CPU-seconds:

| export | seconds | CPU-seconds of the workers |
|---|---|---|
| four parts at once, with MD5 | 5.1 | 56 |
| four parts at once | 3.7 | 37 |
| one part at a time | 3.9 | 29 |
| four parts at once, without SHA-256 | 3.4 | 36 |

Parts in memory saved under a tenth of the workers' CPU time on a busy machine, and all writes to `TMPDIR`.

The loads are single runs of `many-files --gzip --content text --records 40000000 --machines 4 --memory 16GB`, with 12 GB of text.

| `--files`, `--sources` | limit | load | share, with a target of 0.8 | CPU-seconds of workers, store, metadata hosts and clients |
|---|---|---|---|---|
| 1,600 and 2 | 5.9 s | 7.3 s | 0.81 | 197, 9, 4, 1 |
| 160,000 and 200 | 15.0 s | 23.8 s | 0.63 | 250, 169, 52, 51 |

The gap is a cost for each load: a quarter of a CPU-second at the metadata hosts, and as much at the client, which samples the files and trains a dictionary. That
counts for sources of 60 MB. The second limit is also lenient, since its download kept only half of the cores busy.

The run that had not ended was repeated at its full size, twice, on a busy machine. It ended normally, with every output checked.
So did four rounds of `c431aea9` on a quiet machine. The three timed ones took 4.4, 4.8 and 5.4 times the copy. The job took 60 CPU-seconds, and the store
53 for the export, so those two alone pass the budget.

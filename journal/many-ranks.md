# Feeding thousands of ranks

## The problem

With 0.3.0, 1,024 ranks that resumed at once made 63,000 requests to etcd, and each fetched a manifest of 6 MB. 512 ranks of 4
records a step cost the cluster 173 CPU-seconds a GB, where 8 ranks of 256 cost 8. More than half of that was not on the workers: for each request
they had a coordinator confirm the job, which read etcd twice.

The benchmarks are in `bench/reading/`, and check every batch. Unless noted, figures are from one quiet machine of 32 cores, with four workers of 4
GB, three coordinators, text of 300 bytes a record, data in memory and no TLS. A range stands for three runs, and a single figure for one.

## The start

| option | verdict |
|---|---|
| Coordinators remember a job for a second | No. One could then report a job as running after another had reported its commit, or show a removed one |
| Share reads of each key in the metadata store | No. It misses the listings for patterns, and pacing it would slow unrelated submissions |
| **Equal requests share one lookup, which began after they arrived** | Chosen. No answer is older than its request, so no promise changes |
| One rank asks, and tells the others | No. It needs a process group, and hangs if only some ranks call |

Only the third was built. Sharing alone still asks etcd as fast as it answers, so shared lookups are 50 ms apart. At first that needed four
sharers. Ranks on busy cores then trickled in too slowly to count as a crowd, and cost 13 requests each, so two now suffice. Workers' questions and
shard downloads are not paced, since a download asks again for every 16 MB.

A submission's blind write is now tried only the first time that a coordinator sees the request. A repeated attempt also costs a write, so a 429
or a dead coordinator would have brought the storm back. The package therefore keeps an attempt's number in those cases.

A state must fit a folder's copy of the epoch too, so the summary has to give the same hashes as the manifest. The hash of the order never
depended on the shards. The summary is therefore just the manifest of one shard, and the package needs no second parser.

| `bench.reading.start`, 65,536 shards | last first batch, seconds | requests to etcd, with idle ones |
|---|---|---|
| 0.3.0, 1,024 replayed ranks resume | 6.3 to 8.5 | 63,000 to 64,000 |
| 6880703, 4,096 replayed ranks resume; start with a shuffle | 1.6 to 1.7; 2.7 to 3.0 | 1,200 to 1,500 |
| 16,384 replayed ranks resume; start | 5.6 to 6.3; 5.0 to 5.9 | 3,600 to 5,000 |
| 4,096 processes resume | 2.4 to 3.9 | 3,700 to 9,000 |
| with waves, 4,096 processes start with a shuffle; two runs | 2.1 and 4.4 | 2,300 and 7,000 |

The requests now follow the seconds that a start takes, at about a thousand a second. The last row first took 8.6 s, since the job cut its
shards with a small read of a woven segment for each record (e23e73a).

## Small slices

The plan was to cache decoded records. But each record is compressed alone and wanted by one rank, so it was already decoded only once. The waste
was in opening files, checking pages and parsing rows. The cache therefore holds stored bytes, which are a third of the size for text, and
serves tokens too.

| `bench.reading.trainers`: CPU-seconds a GB of the cluster, and of its workers | 8 × 256 | 512 × 4 |
|---|---|---|
| 0.3.0 | 7.8 to 8.2; 5.3 | 169 to 181; 73 to 78 |
| 6880703: a lease for the job, the cache, one walk over the rows in the place of three, kept connections | 5.6 to 5.9; 4.5 to 4.6 | 22 to 25; 17 to 21 |
| parsed rows are cached too, under a shared lock; with waves, and on two other such machines | 6.8 to 7.6; 5.3 to 6.3 | 12.1 to 14.4; 9.0 to 10.7 |

The changes of one row were not measured apart. The second row's workers took only 12 on four cores. We put the difference down to threads that slept on the
lock of the worker's one heap, and on the cache's. On four cores, the last change alone took one fixed series of requests from 9.3 to 6.9.
Large slices got dearer in the last row. We did not find out whether woven segments, the cache or the machines did that.

A cache that always loads would cost a lone rank of 1,024 a thousand times its share, and so would ranks that have drifted apart. So an extent is loaded only
after misses have cost an eighth of a load, and only in the place of one that nobody has used meanwhile.

Large requests and a shared cache pull in opposite ways: 32 kB for each of 16,384 loaders span 512 MB. So the listing says how much a holder keeps. With
800 workers, kept connections help little, since a loader meets 800 holders in turn and keeps 128. For 12 TB in segments of 175 MB, `bench.reading.full_size`
counts requests of 44 kB for 4,096 loaders and of 11 kB for 16,384, and 86% need a new connection. Such requests cost 12.3 and 25.0 CPU-seconds a GB.

[Relays](relays.md) now serve such loaders. [Another entry](ranks-on-cold-disks.md) is about real links and disks.

## A lost rack

A request that meets 2 s of silence goes straight to the spare, without a new listing. For the next 5 s, waiting requests also ask whether coordinators have given their holder up.
In `bench.reading.lost_rack`, 1,000 ranks take ten steps a second, and 4 of 40 workers freeze. The longest wait was 1.9 s, and 0.8 s without the fault. A first version had no
pause for a step, and windows that grew fourfold. Its ranks read as fast as they could, and waited up to 7.3 s, or 4.6 s without the fault.
With relays, at `f619d0f6`, one run gave 3.1 s, and 0.3 s without the fault.

## Python

From a folder, one rank of 64 with 16 records a step started a thread and opened a file for each slice.

| JSON lines, thousand records a second | |
|---|---|
| 0.3.0 | 40 to 45 |
| a thread for each 4 MB of slices, nine at a time | 99 to 125 |
| three at a time; threads that are used again (plain lines) | 132; 123 |
| one at a time (plain lines) | 232 |
| nine that take turns | 154 to 165 |

So the threads take turns, unless the disk is slow. A first version checked a whole span with one CRC, and then cut it at marks that nothing had checked. The test
that flips bits of the index caught that.

pyarrow cannot skip pages, so the package shows it a column with only the wanted ones. For rows of 3 kB that took the rate from 7,300 to 8,700 a second
to 13,400 to 14,500, and the rows for a CPU-second from 2,000 to 4,600. A third of the rest is the row group's CRC. The pages' own CRCs would be cheaper, but do not
cover their headers. Rows of 300 bytes gain nothing, since nearly every page has some of each rank's. Neither do zstd shards. Eight row groups ahead were no faster than four.

[What Python waits for](python-hand-overs.md) goes on from there, and has the latest table.

# Getting an epoch out of the cluster

Unless a section says otherwise, figures are from one virtual machine of 32 cores that other builds
and tests kept at a load of 45 to 95, with 16 workers of 64 MB, two copies, files in memory, and
text records of 300 bytes. Wall times there vary threefold, so choices were judged by the workers'
CPU-seconds.

`bench/reading.py --records 5000000 --warmups 0` (1.5 GB), at 0b33d75, three runs:

| way | seconds, median (range) | worker CPU-seconds |
|---|---|---|
| `cat` | 1.09 (0.90 to 1.13) | 0.75 |
| `get` | 1.40 (0.76 to 1.56) | 0.97 |
| `export` | 0.77 (0.53 to 0.80) | 2.9 |
| `verify` | 0.14 (0.14 to 0.22) | 0.98 |
| all shards over HTTP | 0.94 (0.71 to 1.11) | 1.6 |

Timed by hand at another moment, `cat` of 3.0 GB took 0.60 to 0.78 s and `get` 0.76 s.

## Stalled readers

A trainer may leave a connection unread for minutes, and a worker has 2 MB for all its readers:
seven buffers. So a body is something that can be made again from an offset. A sender whose socket is
full gives its buffer back after 20 ms, or at once if another waits, and reads the rest again later.
For the same reason nobody asks a holder for more than it has room for: an open stream would pin a
frame in the holder's pool instead. Keeping the buffer was never built.

That bounded the pools, but not the heap. 480 stalled downloads took one worker from 57.8 to 64.5 MB.
Each kept a page of 16 segments, and each had opened its own connection to a coordinator. With pages
of at most 8 segments or 16 MiB, eight questions at a time and 312 connections at most (b6845a1), 300
stalled downloads took a worker from 56.4 to 60.4 MB, the first touch of the 2 MB pool included. A
compressed export and a job on top of them reached 60.7 MB.

## Records for 256 ranks

Each rank wants b records out of every 256·b, so at this scale 30 kB of each segment of 8 MB. Worker
CPU-seconds for all ranks to read the 1.5 GB, as ranges over the runs:

| | b = 8 | b = 256 |
|---|---|---|
| a request for each segment, each asking a coordinator (74fe9af; 8 runs) | 27 to 31 | 13 to 17 |
| workers remember segments and share the check of the commit (54c38c9; 3 runs) | 26 to 30 | 13 to 14 |
| that, with checksums for each 8 KiB instead of 64 (one constant, never committed; 3 runs) | 23 to 24 | 13 to 14 |
| up to 32 segments in a request (66c1549; 3 runs) | 19 to 22 | 5.3 to 5.5 |

I guessed that the question to the coordinator was the cost, and then that checking whole pages was.
Both were mostly wrong. A profile was flat, with 28% in switching threads and waking them: 49,000
requests at about 0.3 ms each. Only fewer requests helped. The shared check stayed all the same,
since without it every request under way holds a connection to a coordinator. Smaller pages gained
too little for a change of the stored format.

In the last row the ranks took 2.9 to 7.0 s and 2.6 to 2.9 s, as 256 Python processes on the same
busy cores. That is less than one worker gives to a single download, so this machine does not show
that ranks scale with workers. Short runs still cost about 13 CPU-seconds a GB.

The check is shared and not cached: a request joins the next question, never the one under way. So a
job is refused from the moment `rm` returns, and the metadata store sees one read at a time for each
job and coordinator.

## Signed addresses

They point at a coordinator and not at a holder, which would take its addresses down with it. The
ticket is in the path, so that an address ends in the file's name and one pattern covers an epoch.

## One loop was the client's limit

On an idle machine of 32 cores, `get` of 9.6 GB from 160 workers took over five seconds, and in a profile
more than half of the cores were idle. Every frame of 128 KiB went from the one event loop to a thread and back.
Taking several frames in one trip would have kept the trips, and a connection for each thread would have
meant a handshake for nearly each request. So calls now go whole to one of up to 16 further loops, chosen by
worker (`8716631`). Only the cancelling is new: it waits until the other loop has let go.

| three runs, seconds | `8bffbd6` | `7267ca2` |
|---|---|---|
| `get` | 6.19, 5.58, 5.15 | 1.84, 1.87, 1.82 |
| `cat` | 5.95, 6.26, 6.37 | 3.26, 3.14, 3.51 |
| all shards over HTTP, 32 at once | 1.57, 1.45, 1.34 | 1.48, 1.36, 1.39 |

`cat` reads in order, so its 64 MB lie on a few workers at a time; that is the likely reason why it trails
`get`. A plain copy moves each byte once and these move it four times, so 80% of a copy in memory is out of
reach over sockets. Handing a client the workers' files was not built: it would help only on one machine,
where `eshuf shuffle` is the better tool.

## Between machines

Machines and data are as for [loading](loading.md#between-machines), in shards of 56 MB. Raw TCP into the
client gave 538 MB/s. MB/s for each reader, every run:

| | `8bffbd6` | `9d031cd` | `9d031cd`, 1 Gbit/s |
|---|---|---|---|
| one client, `cat` | 330 | 338, 270 | 108 |
| one client, `get` | 288 | 285, 233 | 118 |
| one client, HTTP, 8 at once | 273 | 255, 192 | 121 |
| one client, HTTP, one at a time | 47 | | |
| every machine, `cat --shard` | 115 | 130, 126 | 56 |
| every machine, HTTP, 8 at once | 71 | 166, 176 | 93 |

- The further loops gained nothing on four cores. Reads there stood still for up to 0.8 s at a time
  with an idle client, under CUBIC as under BBR. As for loads, I put that down to lost last packets, so a late
  request now goes on from the same byte on a new connection, and the window follows the delay (`7267ca2`).
  The uncapped runs were not repeated with it, so its gain is not shown.
- A worker streams in what it lacks, so most bytes crossed the wire twice. A reader that shares a machine
  with workers is now sent to one of those (`9d031cd`), which gave the last row.
- One download made a round trip of 2 ms for each 256 KiB. Keeping a stream open to the holder would waste
  what is in flight whenever the reader pauses. Instead a download borrows 2 MiB of work memory while no task
  wants it (`a1f143d`).

With `cat --shard` on every machine at 1 Gbit/s, and shards of 112 MB, the bytes need 3.3 s. The slowest
reader, in one run each:

| | seconds |
|---|---|
| a holder for each 16 MiB, so one for a whole segment | 5.98 |
| for each 2 MiB (kept, `c6388c8`) | 5.33 |
| that, with 128 MB of buffers in place of 64 | 5.64 |
| that, with 400 ms of queue in place of 100 | 5.97 |

What is left is probably that each command starts afresh and ends on its slowest holder.

## A reader on every machine

That guess was a small part of it. The benchmark assumed that three quarters of the bytes cross the wire,
and counted nothing. The links' own counters showed 0.86 to 0.94: a reader never asked whether a holder was
on its own machine. Sampled four times a second, some links were full while others sent nothing. Holders
were drawn by chance, and a reader's requests lay on two or three segments of 7.6 MB.

In [the namespaces](earlier-figures.md#from-docsloadingmd), MB/s for each reader, median and range of three runs, and
the share of the wire:

| | `cat --shard` | HTTP, one at a time | HTTP, two at once |
|---|---|---|---|
| holders by chance (`b79b084`) | 90 (88 to 91): 57% | 66 (64 to 67): 42% | 82 (81 to 83): 52% |
| own machine first, then the least busy; one window with 100 ms of queue; workers read ahead (`b37cc67`) | 110 (107 to 113): 70% | 92 (89 to 95): 59% | not run |
| that, with one request for each link and 5 ms of queue (`ecc4811`, kept) | 120 (116 to 120): 77% | 111 (110 to 112): 71% | 121 (118 to 127): 78% |

**Fewer requests were faster.** I expected a larger window to fill the links. But requests, handshakes and
acknowledgements wait in the same queues as data, and nearly every segment means a new connection. In a
trace, a piece took about 25 ms on a warm connection and 60 to 170 ms on a new one, while all behind it
waited. So a link gets more requests only while they take under twice the quickest plus 5 ms. I feared
that so mild a reader would starve beside other traffic. Beside `bench/wire.py` on every machine it took
8.1 s, and the old one 14.3 s (one run each).

**Late is not stuck.** With smaller pieces, a lone client received 1.06 times its bytes: slow requests were
begun again on connections that were slower still. Now only silence does that, and it receives 1.01.

**A download waited on one link at a time,** for 2 MiB, and then sent them. It now runs the client's
pipeline in idle work memory, so the worker's peak RSS stays: 51.4 to 51.7 MB, against 51.5 to 51.8. What
was read ahead is lost when a task wants the memory or the reader stalls. After that a download may read
ahead only a quarter of what its reader has taken since, which bounds the waste. A lone client with two
downloads lost a little, from 117 (109 to 118) to 111 (101 to 113); with one it gained, from 81 to 103.

Constants that were tried on two shards a reader, three runs each, and never committed:

| | share of the wire |
|---|---|
| `cat`, pieces of 256 KiB, 512 KiB and 1 MiB | 72 to 73%, 71 to 76%, 72 to 76%; the largest costs least CPU |
| `cat`, 128 MiB ahead in place of 64 | 66 to 72% |
| HTTP, a half, three quarters and 15/16 of work memory | 61 to 62%, 66%, 66 to 70% |
| never more than one request for a link | 75 to 81% for `cat`, 71 to 74% for HTTP; not kept, since it cannot fill a long or fast link |

The target is still missed. While a `cat` runs, its link carries about 90% of the wire; each command then
starts afresh, with cold connections. A download sees only the 27 MB that a worker of 64 MB can lend, and
a quarter of that goes to bytes from its own machine, which need no reading ahead. Links with delay were
not tried, since this kernel has no `netem`, and neither were workers with large segments.

On one machine nothing changed: `cat` of 2.4 GB from 48 workers on 8 cores took 0.44 to 0.72 s before and
0.44 to 0.70 s after, and a copy 0.17 to 0.32 s (six runs each).

## A holder that stays slow

*The comparison of holders' speeds was taken out before the release of 0.3.0. Steps of records still share their rows.*

The simulator's seed 18253 did not read 4 MB within its 45 s. One machine was twenty times slower for good.
The first answer, `b66727e`, gave such reads fewer steps, on the guess that the slow machine had the only
copy. That guess was wrong, and so was the next, that the reader had not heard of newer copies. A log of each
request showed two live holders throughout, one answering in about 35 ms and one in 0.3 to 1.6 s. The reader
tossed a coin between them: it chose by the reads under way, which counts only large reads, and says nothing
when there is one at a time.

Now a holder comes last if the quickest of its last four reads took over four times as long as another
holder's. Holders are compared with each other, so a uniformly busy cluster has no slow one. The quickest is
used in place of a mean, so that one lost packet condemns nobody. Asking two holders at once was not tried,
since it adds requests. The seed's read now takes 10 s. In `sim/reading_test.cc` a slow holder made a read of
8 MB take 5.4 to 6.6 s in place of 0.5 to 0.6; the test now holds it to twice the healthy time.

Seed 98679 looked the same, but its slow holder got only 5 of 1,365 requests. It read records through one
lane of 16 KiB, and each step fetched its mark and its rows anew: three or four round trips of 30 ms. Steps of
records now fetch rows up to the next mark, and share them through the cache that steps of bytes use. With the
run unchanged until that read begins, it takes 34 s in place of over 45. A step whose records overflow its
lane still takes a second request.

*The commit b66727e is not in the history. It was joined into 1b4e970, which has the code that was kept.*

# Filling the wire

## The problem

On 1 Gbit/s links the baseline reached 61% of the wire: 12.2 to 13.5 s for what should take 7.65
(eight machines of 4 cores, 64 workers, 3.84 GB, two copies, as throughout this entry).

My guess was that all workers pulled at once and then copied at once, and left the links idle in
between. Sampling each link twice a second showed something else. They ran full for five seconds and
then fell nearly silent for two, twice. In that job one machine counted 527 retransmission timeouts,
order tasks took from 0.06 to 11 s, and seven healthy workers were shunned as stragglers, which had
their runs made again.

Each order task kept 2 MB of pulls in flight, which is 32 MB a machine, or a quarter of a second of
its link. The queues overflowed, a few connections backed off for seconds, and every task needs a
piece from every source.

## What was changed

| change | seconds |
|---|---|
| baseline | 12.20, 13.48, 12.85, 12.30 |
| one window for the whole worker, 1/128 of its memory; no new task for a worker whose segments pile up uncopied; copies go to whoever has fewest under way | 10.58, 9.36, 9.68, 9.19 |
| overdue pulls make way, an unanswered one is asked again on a new connection, and stragglers get time to catch up (with other work in between) | 9.26, 8.89, 8.84 |

The last row is 86% of the wire measured earlier on such machines. The small window did not hurt
fast links: 16 runs took 2.53 to 4.45 s (median 2.7) with 0.5 MB, and 17 runs 2.62 to 4.19 s (median
3.1) with 2 MB.

A comparison of BBR with CUBIC was spoilt by a faulty barrier in the script, which let machines run
different settings, and was not repeated. eshuf leaves the choice to the system.

## When to make the second copy

| | seconds at 1 Gbit/s |
|---|---|
| as each segment is made, beside later pulls | 9.26, 8.89, 8.84 |
| only when all are ordered (`99da2ef`, taken back in `995dd10`) | 17.75, 15.23, 13.16, 14.38 |

Both send the same bytes, so I expected a difference of a second. The late form starts eight copies
a worker in one instant, with no window, which probably overruns the queues as the pulls had; that
was not traced. Overlapping also paces the copies for free.

## Raw or compressed

Frames are compressed on the wire only (`ce2fef8`; its parent is the raw form). Pieces of a run are
about 2 kB a cell, too small to compress at rest, and a compressed segment could not be read by
range. A frame is 20 to 256 kB.

| | raw | zstd level 1 |
|---|---|---|
| 64 workers, 1 Gbit/s | 8.8 to 9.3 s | 5.0 to 5.2 s |
| 800 workers, 1 Gbit/s | 11.0 to 11.3 s | 5.7 to 6.1 s |
| 64 workers, links not capped | 3.3 to 3.6 s | 3.0 to 3.4 s |
| 800 workers, links not capped | 4.6 to 4.7 s | 4.8 to 5.1 s |

"Raw" here is incompressible records of the same sizes, which are sent as they are. LZ4 was not
built: where the link binds the ratio is all that counts, and where it does not, neither pays.

The difficulty is knowing which case holds, since a sender's writes rarely block: socket buffers
swallow a whole piece. So the test is indirect. If the machine has idle cores, something else is the
limit, and compressing is free. Peers on the same machine never get compressed frames. The last row
shows the price: with 8% of idle time as the threshold, a nearly saturated machine still compresses,
and loses 6%.

## Two things that only scale showed

**Two hundred machines loading at once brought etcd down.** Its three members shared single cores
with workers and clients. Each request made several etcd calls, each call at once needed a TLS
connection, and each one that was overtaken or timed out was closed. One machine opened 8,000
connections, etcd lost its leader, and 197 of 200 parts failed. A bound of 16 calls at once let the
same load through. A larger one still lost 47 parts, until a part's calls were made independent of
the number of parts. After that 140 parts of 3.9 GB each loaded in 64 s, though with coordinators on
machines of their own.

**Memory outside the pools grows with peers times jobs.** One job on 160 workers peaks at 57 MB, and
on 800 at 61. Thirty full jobs on 800 reached 64.7 MB, past the limit. Four megabytes were moved
from the work pool to the reserve, and the 72-job mix then peaked at 59.8 MB where it had reached
63.7. The smaller pool has a price: the 800-worker job took 5.8 s in its one run afterwards, against
4.5 to 4.9, although that run overlapped a fault.

## New pages are dear

A profile of the eight machines without a cap put 37% of all busy time in `pwrite`, nearly all of it
in clearing new pages. These virtual machines give free memory back to their host after 2 s, so a new
page of the page cache is a fault in the host. `dd` of 1 GB cost 2.4 to 2.7 CPU-seconds into new pages,
0.3 to 0.4 into pages just freed, and 0.06 to 0.24 with `O_DIRECT`. A job wrote three times its data
into new pages: runs, segments and copies.

| seconds, after a first run; 4 s between jobs | 8 machines of 4 cores, 3.84 GB | 8 of one core, 2.4 GB |
|---|---|---|
| before | 4.11, 4.06, 3.99 | 8.18, 8.71 |
| a blob leaves the cache once it is synced and copied (kept) | 3.99, 3.90, 3.58 | 7.21, 7.40 |
| and run files are reused on disk too | 4.65, 3.66, 3.86 | 7.16, 7.30 |
| and CUBIC instead of BBR | 3.82, 3.87, 4.90 | 6.23, 6.08 |
| and `SCHED_BATCH` | 3.67, 3.81, 3.45, 3.71 | 6.00, 6.28, 6.11 |

These runs were not read back. I expected a third off, and the four-core machines gave 5%: with the
faults gone their cores were a quarter idle, and the tunnel was the limit. Eviction is one
`posix_fadvise` and needs no aligned buffers, so `O_DIRECT` was not built. Its price is that an epoch's
first reader reads the disk, as it would at full size anyway. CUBIC helps where a core binds, but
Debian lets only root choose it for a socket unless it is the default, so it stays the operator's choice.

## Lossy links

200 one-core machines, a worker of 64 MB on each, 12 GB, 1% loss, MTU 1,500. One run of each, not
read back; the wire is the mean of ten machines.

| | 100 Mbit/s, wire 8.7 MB/s | 40 Mbit/s, wire 4.1 MB/s |
|---|---|---|
| a window of 0.5 MB, one task at a time | 22.9, 21.2 s (64% of the wire) | 41.2 s (72%) |
| 2 MB | 20.3 s (69%) | |
| 2 MB, two tasks at once with pieces of half the size | 19.0 s (74%) | 38.0 s (78%) |
| the same with 1 MB | 20.4 s | |
| the same with 0.5 MB, and overdue pulls making way after 60 ms | 21.3 s | |
| the same with 2 MB, and an unanswered pull asked again after 250 ms | 19.4 s | |
| the same with 2 MB, a new connection for each copy, and three segments allowed to pile up | 18.8 s | 36.1 s (82%), with pieces of a quarter |

My guess had been stalls after lost packets, and in namespaces on one machine it held: smaller tasks and
a wider window took 64 workers from 18.2 to 13.8 s. On the real machines the one core was 75 to 99% busy
at 100 Mbit/s, with the tunnel's small packets, so that row is mostly a test of the processor.

Two tasks at once (`4a32f3f`, taken back in `1f2ec57`) cost 22% more processor time on 160 local workers,
for 6% here. The wider window is free, but it is what flooded the 1 Gbit/s links above. The two cases
differ in how many workers share a link and how fast it is, so the window now widens only up to 4 MB a
machine (later 8), and only to what has been arriving in 300 ms.

The namespaces also showed whole jobs standing still for their first second. Among so many new
connections one handshake is always lost, and the kernel repeats it after a second. A second dial after
200 ms ended that.

## A thousand workers

125 machines of 4 cores, 60 GB, a wire of 307 MB/s. Each worker made three order tasks, so three pulls
of 20 kB from every other. I was sure that the number of pulls was the cost, and had sketched a design
that fetches all three ranges at once and keeps two on disk. Before building it I tried its cheap form:
tasks larger than memory, which spill the rest. Throwaway switches, one run each, in mixed order and
not read back:

| tasks a worker | pulls in flight | seconds |
|---|---|---|
| 3 | 24 | 6.62, 5.91, 5.79 |
| 2.5 | 24 | 7.31 |
| 2, spilling a sixth | 24 | 6.12, 5.51 |
| 1, spilling most | 24 | 7.78 |
| 2 | 48, 64 | 5.87, 5.59 |
| 3 | 48 (kept) | 5.06 |
| 3 | 64 | 5.36, 5.24 |
| 3 | 96 | 5.12, 5.32 |

Fewer pulls bought nothing that stands out, and a single task lost the overlap with copies. The machine
that I watched was a quarter idle: workers were waiting for round trips. So the window may now reach 8 MB
a machine (`1c428a2`). Checked runs of that took 6.92, 5.64, 4.90 and 5.58 s, so the gain is less sure
than this table says. On 1 Gbit/s links 800 workers take 11.1 s, as they did before.

On one machine, where there is only one pull for each pair, a flat profile offered the tree of idle
connections (3%, now a hash table), `epoll_ctl` (4%) and `malloc` (4%). With the first done, and a quarter
more data, 1,000 workers still cost 1.7 times as much a byte as 160.

Memory outside the pools grew again with these changes: under thirty teams and faults one worker of 800
reached 64.5 MB. Three more megabytes went from the work pool to the reserve (`e540cf6`). That is about
the last that can go before a 60 MB share needs a fourth task.

## What is left

On these machines the traffic goes through tunnels that use the same cores as the workers, so
without a cap the time is the wire's plus eshuf's own CPU time, not the larger of the two. That is
why one-core machines reach about half of the wire. At 1,000 workers a pull is about 20 kB and costs
about 95 µs, so the cost a byte is 1.7 times that at 160. Relaying over a grid would make pulls 30
times as large for twice the bytes. It was not built.

## One worker on a link

All of the above has eight workers on a link, or cores that bind. A real cluster has one worker on each
link, and that case had only been timed where the tunnel's CPU time hid the link. It came up by accident:
with full shares on links of 40 Mbit/s, `bench/faults.py` took 37 to 40 s for what the links can carry in 25.5.

The trials below are in namespaces with 60 to 250 MB a machine, TCP BBR and queues of 200 ms, with throwaway
switches and each link sampled a dozen times in a job. Their outputs were checked only by the commit's digest.
Other work shared the machine. CUBIC could not be compared, since this kernel refuses it to a namespace.

My guess was the pull window, which is two or three pulls here. In a closed loop with K requests a link is busy
about K/(K+1) of the time, and the links were at two thirds. It was wrong: 6, 10 or 20 pulls raised the plateau from
70 to 80%, and lengthened the tail by as much.

### How many segments may wait for their copies

A worker got no new order task while two of its segments were uncopied, so its link carried about one copy at a time.
24 workers of 512 MB, 32 tasks each, two at once, 250 Mbit/s, a wire of 28.2 MB/s:

| segments that may wait | seconds | the links' plateau |
|---|---|---|
| 1 | 21.7, and 25.1 as the first job | 77% |
| 3 | 21.0, 20.3 | 79 to 82% |
| 6 (kept) | 19.8, 19.5 | 86% |
| 6, and 16 pulls at once | 19.6, 20.1 | 86% |
| any number, and 16 pulls | 19.7, 19.4 | 88% |

With only two tasks a worker, and 1% loss, letting three wait was worse: 14.1 and 15.3 s against 11.6 and 13.4. A quick
worker took a third task, and sent 55 MB where the mean was 44. So the number is a third of a worker's tasks, and at
most six (`751010d`). The full job has 86 tasks a worker.

### How many tasks a link needs

On real one-core machines with links of 60 Mbit/s (`4ed612c`), 10 machines took 21.6 s and 200 took 28.6. With 1% loss
the 200 took 29.2. That loss made no difference said that TCP was not the limit. The 10 had eight tasks each, and the
200 only three, since tasks were sized for pieces of 128 KiB. 128 namespaces at 120 Mbit/s, a wire of 12.3 MB/s, one run each:

| | seconds |
|---|---|
| 3 tasks a worker | 13.5, and 15.0 as the first job |
| and 16 pulls at once | 16.1 |
| and copies go to whoever has had fewest bytes | 13.1 |
| and three segments may wait | 12.9 |
| all three of those | 14.2 |
| 6 tasks, two at once, 16 pulls, six may wait | 12.3, 12.1 |
| 12 tasks, two at once, 24 pulls, six may wait | 11.4, 11.7 |
| as built (`415504e`): 12 tasks, two at once, four may wait, the usual window | 11.6, 11.8, 11.7, and 13.0 as the first job |

Only finer tasks helped. A job ends with an order task and then its copy, alone on their links, and with three tasks that
tail is a fifth of the job. Eight workers on a link give it 24 tasks between them, which is why they had reached 86 to 89%.
So a link now gets twelve tasks, as far as pieces stay above 32 KiB, and heartbeats say how many workers share one. Eight
workers to a link, a local cluster and a job in a crowd are sized as before.

The price is up to four times as many pulls. That had ruled out finer tasks before, and is why they are given only to a worker
that has its link to itself. Where the cores of such a worker bind, I estimate it at a tenth of its time; it was not measured.
Writing several segments from one order task would give fine copies without fine pulls, and was not built. The real machines
were not run again after this change.

# System calls and memory in the event loop

A test cluster is 1,000 processes with up to 2,000 sockets each, and most of its time goes to the
kernel. So the loop is judged by system calls for each message and by bytes for each socket.

The loop ran on Asio up to `a0e1392`, and on bare epoll since: see [the last section](#leaving-asio).

## What Asio 1.81's source showed

- `async_wait` calls `epoll_ctl` every time. In return the kernel looks at the socket afresh, so a
  cancelled wait cannot lose an edge. We pay for that. A cancelled wait leaves its request in place
  for the next one, so requests don't pile up.
- A timer that becomes the earliest calls `timerfd_settime`, and nearly every wait of ours has a
  timeout. Alarms are therefore kept in a tree that only bounds `epoll_wait`. The price is that
  they ring up to a millisecond late. Asio's timers were not built or measured, nor was bare epoll.
- A socket that has once waited to write stays registered for writing, and connecting is such a wait.

## Measured

A throwaway ping-pong of 64 bytes between two hosts over loopback, each wait with a 10 s timeout,
under `strace -f -c`. A message costs five calls: `sendmsg`, a `recv` that finds nothing,
`epoll_ctl`, `epoll_wait` and `recv`. There is no `timerfd_settime`.

| after connecting | `epoll_wait` calls, 10,000 prompt answers | 1,000 answers delayed by 1 ms |
|---|---|---|
| keep the registration (a two-line change, never committed) | 19,946 | 2,999 |
| register the socket again (chosen) | 19,911 | 1,995 |

The first column made registering again look useless: a prompt answer is there before the loop
sleeps, and shares the needless wake-up. Real peers take longer, as in the second column. Times on
the busy machine could not tell the two apart. On one core they were 15.3 to 18.1 µs a round trip
for the chosen way and 16.7 to 17.3 for the other; on two cores, 46 to 56 against 23 to 39.
A socket whose writes have blocked once still pays the extra wake-up.

Heap for each of 2,000 sockets, by `mallinfo2`: 368 bytes idle, 992 with a reader waiting, and 2,179
if that reader has a timeout.

## Leaving Asio

Two problems turned out to be one. At 1,000 workers a GB cost 2.4 times as much CPU as at 160, on a machine of family 26.
And under faults one worker of 800 had passed 64 MB, with 13 MB of heap, although 7 MB had been taken from the work pool
in two steps. Both follow from what a connection and a pull cost outside the pools, and taking from the pool had only moved the
median.

The profile at 1,000 workers was flat, as before, and I had read that as nothing to gain. But each of a million sockets
has left the cache when its turn comes, so the cost is the number of things touched, however cheap each is. A pull
made five calls that moved nothing: two `epoll_ctl`, and three `recv` that found the socket empty.

| change | commit |
|---|---|
| bare epoll: a socket is registered once for edges, and its readiness is a flag. No `epoll_ctl` for a wait, and no `recv` after a short one | `1fe2cc9` |
| a wait with a limit takes 3 coroutine frames instead of 8, and so does an idle connection | `5eb945a` |
| a job's sources are flat arrays, and a puller has state only for those that it is asking | `36852a4` |

They were measured together, on 16 cores, with outputs checked only by the commit's digest:

| | Asio (`b79b084`) | after |
|---|---|---|
| 1,000 workers, 18 GB, warm: CPU-seconds | 124, 105 | 82, 81; 80, 78, 77 |
| 160 workers, 2.9 GB | 7.9, 6.7 | 7.8, 7.1 |
| 800 workers, 30 submitters, workers and coordinators paused: heap, median and worst | 4.5 and 5.4 MB | 2.6 and 6.1 MB |

The first row flatters the change: the old runs had 1.5 s of rest after a removal and the new ones 3 or 4 s, and a tenth of
the old profile was freeing pages. On family 25 the ratio of 1,000 to 160 workers stayed at 1.7, so that target is still missed.
The worst heap did not fall here, where it belongs to the paused workers, on which connections pile up. On real machines the
worst RSS fell from 65.1 to 54.3 MB, though with 32 workers to a machine instead of 8.

| also tried, or weighed | result |
|---|---|
| `SCHED_BATCH` for workers | 77 to 78 CPU-seconds against 77 to 80, and twice the context switches |
| a larger per-thread cache in `malloc` | 77 to 80 |
| Asio's own `async_read_some`, which skips `epoll_ctl` | not built: it keeps the empty `recv`, and the allocation for each wait |
| Unix sockets between workers of one machine | not built: it would speed up only the local benchmark |
| relaying over a grid | not built. One more pass costs about 1.2 CPU-seconds a GB and would save about 1.9, for a second kind of run to recover. A 16 GB worker's pulls are 256 kB, and need none of it |

The price is 180 lines of our own, where a library had been. Edges have two traps, and each has a test: a close that arrives with
the last bytes brings no edge of its own, and after a pause all events must be taken before any timeout rings.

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

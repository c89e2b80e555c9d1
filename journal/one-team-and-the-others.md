# Keeping one team from stalling the others

## The problem

Five things that one team could do, in good faith, stopped other teams of version 0.1.0. The figures
for the present code are single runs on a busy machine.

| one team | 0.1.0 | now |
|---|---|---|
| keeps 1,000 requests open, while another submits a job on 20 datasets | answered after 15 s | 0.11 s |
| submits 300 jobs at once under a quota | 50 s, against 0.6 without | 2.8 s, against 1.0 |
| fetches a manifest of 100,000 shards 64 times | others wait 5 s | 0.2 s |
| pauses 1,000 downloads | nobody else can read | others read |
| has many datasets | `team list` is quadratic | ten times as many teams and datasets take three times as long |

## The order of requests

The submission was not slow by itself. It made 40 calls to etcd one after another, and each waited
behind the other team's 1,000. So the cure had to be in the queue, and there are several queues: for
etcd, for ids, for a document, for the board.

| option | why not, or why |
|---|---|
| a limit on each team's requests in progress | requests that wait for a job would hold their places, so each handler would have to say when it is only waiting |
| fair queueing by team in each semaphore | a task that holds one permit goes to the back of its team's line for the next, and other teams wait for the permit that it holds |
| one rank for each request, kept through all its queues (chosen) | whoever holds a permit has an early rank, and so ends soon |

Only the last was built. The rank is the time of arrival plus 20 ms for each of the team's open
requests. It travels with the task, and every semaphore serves the lowest. The coordinator's own work
has rank 0, but for its background calls to etcd.

## The healer went before every request

With 800 workers and 30 teams on one overloaded machine, the coordinator that ran the healer answered after 4 s, often with
503, and the other two did not. A coordinator has 16 calls to etcd open at a time. I logged each call's class, its wait for a
turn and its length, during the first step of `checker.drill --machines 80` and 60 s of its load.

The healer's looks have background priority, which seemed to rule them out. But a semaphore compares ranks first, and
priorities only among equal ranks. So the looks, with rank 0, went before every request. They took a fifth of the calls,
which filled the line, and the requests did all the waiting. The coordinator's event loop and the driver of large jobs had
been suspected too. They were not timed, but the waits for a turn alone are as long as the delay. The simulator has no such line.

A background call then stood in line as a request that came a second later. It has since got [a line of its own](bugs/drains/drain-starves-on-overloaded-host.md). The log also showed that a fifth to a third of all calls
read tokens and teams, and that half of those repeated a read of the last 300 ms. Requests now share the read of a token. And the
healer reads an ended job in one call instead of two.

Each row is one run, on the healer's coordinator. Other work kept the machine's load between 42 and 96 on 32 cores, so the length
of a call says which rows compare.

| code | a call takes, ms | wait of a request's call, 99th percentile, s | such calls that waited 4 s | the healer's median wait, s | the healer's calls | `GET /v1/teams`, median, s | the same on the other two |
|---|---|---|---|---|---|---|---|
| before | 14 | 1.8 | 0 | 0.02 | 16,214 | 2.0 | 0.3 |
| before | 19 | 4.0 | 524 | 0.02 | 13,186 | 2.7 | 0.5 |
| the healer stands back | 12 | 1.0 | 0 | 1.3 | 4,254 | 1.0 | 0.4 |
| the healer stands back | 24 | 3.0 | 0 | 2.7 | 2,020 | 3.4 | 0.7 |
| all three changes | 16 | 1.6 | 0 | 1.6 | 3,516 | 1.9 | 0.6 |
| all three changes | 27 | 3.6 | 30 | 1.9 | 2,699 | 3.5 | 1.4 |

I expected the healer's coordinator to become as quick as the others, and it did not. The healer's looks now hold less than one turn of the 16, but
at these lengths the line is nearly full without them, and that coordinator also has the healer's periodic listings. Sharing reads
took the reads of tokens on the other two from 0.38 for each call of a request to 0.32 in the slowest runs, and from about 0.31 to 0.25 in the rest, which is too little to show in the times.
The price is that the healer makes only a fifth to a quarter as many calls while the line is full, and in the two slowest runs 58 and 195 of the healer's calls timed out.
None of this has been timed on real machines.

## Connections

A paused reader may wait for an hour, and cutting it off breaks clients that cannot resume. So nothing
is evicted. A team may hold three times as many places as are still free, which is the dynamic
threshold by which switches share their buffers. The pool grew by a third, so that one team alone has
as many as before. The worker learns the team when a coordinator confirms the token, since a team with
a token for each member must still count once.

I expected paused `eshuf cat` commands to starve others of the readers' frames in the same way. With
48 of them stopped on two workers, another team's read took 0.02 to 0.05 s, so nothing was changed.

## Quotas

Each submission read all of the team's records and then wrote on the condition that nobody else had.
Of 300 at once, one succeeded and the rest began again. Now they take turns at each coordinator, and the
write records the new usage, from which the next check starts. Usage falls without touching that note,
so it can allow but never refuse. It is believed only within the second in which it was measured, which
spares every other way of growing from having to keep it up.

# The operator says that a cluster stops

## The problem

SIGTERM meant "drain" for one machine and "just stop" for all of them, and the nodes had to work out which. Metadata hosts said farewell, nodes asked workers whether they stayed,
and six time-outs decided. Each version of that rule was broken by the next tester (a model): see `bugs/drains/` from [notice-given-up-for-a-guess](bugs/drains/notice-given-up-for-a-guess.md) on.
The last case cannot be fixed by any rule. Notice to all workers, while the only host restarts, looks exactly like a stop of the cluster, and [lost the data](bugs/drains/notice-taken-for-a-stop.md).

So SIGTERM always drains, and `eshuf cluster stop` says the other thing.

## How the stop reaches the nodes

| option | verdict |
|---|---|
| A key in etcd | It needs a quorum, which a cluster that must be stopped may lack. It also outlives a quick restart, and would then excuse a real notice. |
| The coordinator calls the workers, which signal their nodes | It costs nothing while idle. But a node whose worker is restarting is missed, as under Slurm, and the worker's answer does not prove that its node has heard. |
| **Nodes call the coordinators, which put the stop in their replies while the command runs** | Chosen. Nodes with the flag called twice a second already, and now all do. The node itself confirms, and keeps the stop only in memory. |

The stop also ends drains that are under way. Slurm's `scancel` signals the nodes before the script can speak, and an operator who forgot the command needs the same.

## What stayed, and what it costs

A metadata host still stays for other nodes' drains. That is now one predicate in its coordinator, over each node's last call, in which a node that has never called counts as undecided.
That closed [the host that has just started](bugs/drains/new-host-misses-a-paused-node.md) without the blanket wait of 30 s that had been rejected there.

A node in maintenance that reaches no coordinator now waits, since only the farewells proved that the maintenance had not been ended. Trusting its last news
[has lost data](bugs/drains/ended-maintenance-ends-a-drain.md). A cluster that is signalled without the command takes its whole `--drain-on-term`, and loses nothing.

The code for leaving went from about 650 lines to 430, the coordinator's side of the new command included. The node's part went from 412 lines to 170.

## A worker's `/readyz`

| option | verdict |
|---|---|
| A flag in the replies to heartbeats | It costs nothing, but is old news: for 2.5 s after a death the dead worker is live, and the healer's report current. A rollout probes just then. |
| The verdict of `eshuf health` | That fails for an hour after a machine has died and been healed, and for an expired certificate. Its tests of the network are too dear for thousands of probes. |
| **The worker asks a coordinator, which first waits for a heartbeat of every live worker** | Chosen. The report must then be current for exactly those workers and runs. All questions that arrive during one look share the next, so etcd's load does not grow with the probes. |

A probe therefore takes up to about a second. Missing spares do not fail it, since a busy cluster would never pass, and their loss costs only a rebuild.

## What an independent tester (a model) tried

**One loss.** The spares of an epoch whose dataset is in place cannot always be made again. After a machine's grace the report stayed current while they were copied, so `/readyz` passed,
and the next machine took the epoch with it. I found that by reading and showed it in the simulator; on loopback the copies outran the probes. Missing spares now fail the probe while any dataset is in place.
Counting only such epochs' spares would be finer, but needs a field in the healer's report.

| on real nodes | result |
|---|---|
| Every disk of five machines in three racks destroyed in turn, with metadata hosts, a cache, files in place and an epoch without spares | All epochs were unchanged. Each step took 1 to 17 s. |
| Steady jobs and loads | 60 of 60 probes passed. |
| One of six machines replaced with notice every 10 s, and every 3 s | 20 of 35 probes passed, and 7 of 47. |
| SIGTERM to all without `cluster stop`, then starts over two minutes | Nothing was lost. |
| A node in maintenance without a coordinator | It waited, and stopped undrained once one was back. |

The probe still never passes with one copy. A probe that passed there would let a rollout destroy data, so such a cluster has to choose `/healthz`. `cluster stop` now leaves an event if etcd answers.

## A stop that lost its answer

`eshuf cluster stop` once failed on a busy machine although all nodes had stopped. Without a quorum the call waits out its 7 s, and answers at its next wake-up. The stop was told only up to the deadline itself,
and the host's own node asked 5 ms after that, heard no stop, and ended the coordinator before it had answered. The stop is now told up to the answer. No test forces that gap.

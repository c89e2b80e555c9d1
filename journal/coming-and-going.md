# Machines that come and go

**Partly superseded** by [saying-stop](saying-stop.md). Nodes no longer guess that the whole cluster stops.

## The problem

A reclaimed cloud machine gets two minutes' notice, and nobody is there to run `eshuf drain`. A dead machine kept `health` failing until
somebody drained it. A reboot of more than 15 s copied all of a machine's data again.

## A drain at SIGTERM

| option | verdict |
|---|---|
| The node calls the API, as `eshuf drain` does | It needs a token and the certificates' authority. The drain is stored, so a reboot would drain the machine for good, and something must undo that. A drained machine also stops counting: on three machines, loads during a reboot would be confirmed with two copies. |
| The node signals its workers, whose heartbeats say so | Slurm sends SIGTERM to every process, and a restarted worker would not know. A file would do, but no file may hold up a heartbeat. |
| **The node tells every coordinator, twice a second** | Chosen. Nothing is stored, so nothing has to be undone, and a coordinator that restarts learns it again. |

A leaving machine still owes copies, so on three machines a load waits for it as for a silent one. At first it no longer counted
towards the half of all machines that a document must be on. Five of 1,200 drawn seeds then committed an epoch with one or two copies of its
document, while most machines had given notice. When a whole cluster stops, each
coordinator hears nobody who takes data, and the nodes stop within 3 s in the simulator. One such answer is not enough, since a
coordinator that is cut off gives it too.

A tester (a model) found two faults. A coordinator skipped workers that it did not hear, so a node whose worker had been paused for 3 s was told
that it could stop, with a block's only copy. And a drain never ended beside a machine in maintenance, whose copy counted for the healer but not
for the drain. Now a silent worker is waited for, and maintenance excuses no copy of a blob that a drain waits for.

Two of 7,000 seeds then held a notice up until its node had restarted, and the new run stayed drained for good. A notice now lapses after 10 s.
Naming the run in it would have needed the node to know its workers' runs.

## Forgetting

Draining a dead worker automatically was the obvious way, but it would stay drained when it came back. It is struck off the register
instead. I wanted to ask only whether *its* blobs are safe, but nobody knows what a silent worker holds beyond what documents list. So
anything missing in the cluster keeps all silent workers. Missing spares of epochs do not, since a busy cluster always has some.

## Workers of 0.2.0

That release stored only a count of machines, and the count may or may not include a drained one. Comparing etcd's revisions
[guessed wrongly](bugs/operating/upgrade-after-restart-invents-machine.md). A dataset's record names the holders of its document by id, on different
machines. Those are now waited for by id, and any machine may fill the rest of the count.

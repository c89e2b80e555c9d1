# One verdict on a worker, and one list of workers

**Partly superseded** by [splits](splits.md). A job no longer has grades of lateness.

## The problem

A worker could be overdue, suspect, doubted, unreachable, mute, stuck, absent or late in three grades. Each was a flag or a set with its
own place of decision, in the roster's heartbeat handler, its timer, a job's crew or its judge of lateness. Only the suspects had unit
tests. [Waves](waves.md) had then added a second detector of stragglers, since the first could not be given other evidence.

The rules for who takes whose name were also written twice, for the roster's memory and for etcd's register, with a third piece of code
that corrected the one by the other. Five bugs in `bugs/` came from there.

## The state

| option | verdict |
|---|---|
| One ladder of states, from well to gone | No: a worker can be late, failing and drained at once, and each has other consequences. |
| Work it out at each question | Planners ask for each block and holder, and the verdict needs medians over all workers. |
| **Observations, a norm, and a pure function; the roster keeps the result** | Chosen. A job's verdict is a second step on that result, so no job works out a median of the fleet. |

A job gives its evidence as waits, each beside its usual length. A wait may be a forecast. The rule that waves found, that a receiver is
left behind if what remains would take it one and a half laps of the others, is then the ordinary rule for a late result. That has not been
tried yet. Spreading a verdict over a machine, paying for it and holding it for a while are a job's policy, and stay in `driver/`.

No threshold changed. All scenarios and 300 drawn seeds of the simulator passed at the first run.

## The list

`WorkerList` has the rules once. The roster applies them to its copy when a worker arrives, and the register applies them to what is stored.
The stored list has the last word on silent workers. A list of the latest 1,024 ids that were struck off tells a late coordinator a
forgotten worker from one that was never registered.

**A recorded id for each node was planned, and not built.** A worker's own id already survives every move. A node's id could only have named
its machine. But a folder that is cloned with a machine's image would then carry that id along, and once its workers' folders were emptied,
as the error advises, all clones would silently count as one machine and get one copy between them.

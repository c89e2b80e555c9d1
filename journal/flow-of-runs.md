# Runs without barriers

## The problem

A wave was listed only when all its runs existed, and closed only when all tasks had it. So every stall of any machine stopped all others:
simulated stalls for 4% of the time cost 1.4 to 1.7 times the ideal with 16 workers, and 2.5 with 800 ([simulated-fleets](simulated-fleets.md)).
[The flow of runs](../docs/internals/exchange.md) describes what replaced that.

## What each change gained

Figures are times the ideal in `unsteady`, with seed 1 and one run each. The rules for splitting changed at the same time, so only the
figures within one row compare.

| change | workers | before | after |
|---|---|---|---|
| Runs are listed when placed, and senders keep pace with their median receiver. The old verdicts on stragglers stayed. | 16 | `stalls` 1.36 to 1.67, `both` 1.64 to 1.70, `steady` 1.04 | 1.28, 1.59, 1.12 |
| One pull for each source, where the window had allowed two. The pulls had gathered at two thirds of the senders. | 16 | `steady` 1.12, `stalls` 1.28 | 1.05, 1.42 |
| A repeated wave weighs less in a sender's queue, a block goes to a clearly quicker holder, and a pull takes the runs that are ready. | 12 | `both` 1.34, `mixed` 1.56, `borrowed` 2.1 | 1.24, 1.47, 1.70 |
| A pull takes runs of several waves. The figure before has that turned off, with longer queues in both. | 10 | `both` 2.16, `mixed` 2.21, `borrowed` 2.08 | 1.44, 1.52, 1.63 |
| An empty piece sends no empty frame, which had cost its connection. | 12 | `disks`: 43 connections for each pair | 5.4 |
| A run that is made again does not count as unsent. | 10 | `stalls` 1.32 | 1.16 |
| Repeated waves are mixed in among new ones by their numbers, and a block that moves for speed is not given back. | 400 stand-ins | `both` 1.87, and 488,000 runs | 1.46, and 263,000. The rules for splitting changed in between. |

Leaving a stalled sender's finished runs where they are for 2.5 s gained nothing with 10 workers. It stays, since each move sends a wave's list to
every worker again.

## What failed

- **Asking for a run that is not ready, and then waiting for it by a second call.** The waits took no room in the window, so every task held one at every source.
  On 497 real machines the cores were full of packets ([where-the-time-goes](where-the-time-goes.md)). Now a source holds the pull itself, and all tasks of a worker share a bound.
  That cost `steady` 1.06 to 1.09 in the simulator, where packets are nearly free. A third of a second of it is lost while the first part is stored.
- **A new stride through the waves whenever more were needed.** With early splits no wave had closed yet, so the count never rose, and all repeats came at the end with idle links.
- **Longer queues, and other weights for a sender's speed.** Two more waves in each queue, or no allowance for the next stripe, moved nothing beyond the noise of two seeds.
- **Treating a late source as a sign of a stuck task.** Workers drop a stuck task after 2 s without a driver. In waves some source is always late, so half of the tasks were lost in a takeover.
- **Blaming the source for every pull that stands still.** On slow disks a piece waited for room at its receiver, and a sound source lost its runs.

A wrong guess: that senders bound `mixed`. They did at first. In the end the slow receivers' links were full throughout, so their shares were too large.

## What is left

- **The coordinator.** `full_job --loaded --gb-each 30` keeps its loop busy for 18% of a steady job with 800 workers and 51% with 2,000, on a busy machine. So 4,000 would need all of it.
  Each worker is called about every 0.4 s, and each run is a task. Handing out several waves by one task, and calling less often, were not tried. With stalls and splits it was 59% with 800.
- **Large unsteady fleets.** With stand-ins `both` took 1.34 with 200 workers, 1.46 with 400 and 1.64 with 800. Each late split has all passed waves read again, and the disks then bind.
- **A cache has one holder for each block,** and no other worker reads the source in its place. So new machines cannot help to send, and `doubling` is bound by the old ones.
- **An heir that lacks its piece of one run has the whole wave come again.**
- Small jobs still make all their runs before any is pulled.

## The coordinator, looked at again

All figures are of `both` with 800 stand-ins and 30 GB each, one run each on a busy machine, where the same program varies by a fifth.

| | seconds of the coordinator's loop | times the ideal |
|---|---|---|
| before | 39 | 1.64 |
| the same without `malloc`'s fast bins, by which the coordinator had paid for what the stand-ins free | 28 | 1.64 |
| a run's places packed, and worked out once for each wave: a quarter fewer bytes, and no gain in time | 29 | 1.64 |
| splits in a few rounds: 259,000 runs in place of 471,000 | 22 | 1.36 |

That is still 57% of the job's time. I guessed that the waves were too small, but larger stripes changed no count. A steady job of 400 workers has only 69 waves.
Most runs are repeats, or stripes that were cut between holders, so those are what to reduce.

With 4,000 stand-ins the job took 1.47 times the ideal, but 405 s of the coordinator's loop, which is 9.5 times its length. It made 1.5 million runs, and lists of runs were 10.8 of the 13.8 GB on the coordinator's connections.

## The stand-ins

`full_job` now models the exchange as a fluid, in steps of 40 ms. A sender's link pays for all receivers at once, a repeated wave costs a whole read,
and an heir misses every wave that is open. It has no cost for a pull, and nothing is ever given up beyond a sender's bound.

# With several workers on a machine, last copies crawled beside large jobs

Severity: loss. Fixed in 0.6.0.

**Found by** an independent tester (a model), on real processes with capped links.

**How it showed.** Six machines of 12 Mbit/s had four workers each and ran two large jobs. Two machines were lost. The last copies took over 40 s in 3 of 3 runs, and a third loss after 40 s destroyed blocks.
They took under 20 s with one worker on each machine, and under 15 s with four and no job.

**Cause.** Each worker has a `LinkShare` of its own, but the link is the machine's. A worker that sent or took no last copy pulled and served at its full width.
One that sent some had only two streams, and it takes three to stop its jobs. The copier's gates were by worker too, so third copies ran beside the last ones.

**Fix.** The healer knows every copy. For a machine with several workers it tells them all the most urgent class in each direction, and whether last copies fill the link (`replicas/link_announcer.h`).
It tells them within 0.1 s of a change and again each second, and the news lapses after 3 s. Beside one or two last copies the workers take turns at the one unpaid transfer.
Such a machine also has gates of its own, and each worker sends at least three last copies at once.

I first designed counters in memory that a node's workers share. They would be exact, but would miss a machine with a node for each disk, and a paused worker would hold the others back.

That was enough for the simulator, but the test on real processes still failed in 2 of 4 runs. A trace of every copy showed four more causes, which machines with one worker have too:

| cause | fix |
|---|---|
| While the dead workers only seemed to stall, a look made no last copy. Nothing asked for another when that ended, so one dataset waited 12 s more, for the end of the grace. | That change now asks for a look. |
| Silent holders counted as machines that could not take the copy, so it had no time limit. The next plan did not take such a copy over, but sent the block again. | They no longer count. The next plan takes the copy over, and gives it a time limit. |
| A job's copies that had begun before the loss was noticed waited at their sources, and then all arrived beside the last copies. | A job's copy of a block takes a turn for each step. |
| Those waiting copies also shared the receiver's window, so a last copy went in small steps, each with a round trip of 0.4 s. | The healer's copies share the window only with each other. |

With the first two, the last of about 65 copies was made after 20 to 30 s, and with turns among the workers after 20 to 26 s. With all four it was 14 to 30 s in 20 runs, and 20 s in the median.
Of those, 4 s go into noticing the loss. The machine was very busy throughout.

**What is left.** After lost packets, BBR holds some connections at 40 kbit/s. Such a copy is given up only at four times the usual time, so one in a run can take 15 s.
Giving it up at twice the usual time, if a later one had overtaken it, gave up 23 to 67 copies a run and gained nothing. That was before the last two fixes. Going on from the same byte over a new connection is untried.

**Cost.** While a machine with several workers heals, each of them gets one more small call a second, and all of them slow their large jobs. A machine with one worker gets no call.

**Tests.** In `Repairs.LastCopiesHoldBackTheJobsOfAllWorkersOnTheirMachines` the links need about 8 s, and the loss is noticed after 2.5. The last copies take 12 s, and 16 to 18 s if the healer tells nothing.
`Repairs.LastCopiesBeginOnceTheirHoldersNoLongerSeemToStall` has the first row of the table.
`test_jobs_make_way_for_last_copies_on_machines_with_several_workers` now demands that nearly all are made in 30 s. That the very last one is stays an expected failure, since it can take all of that time.

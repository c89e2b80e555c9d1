# Readers beside jobs

## Their share of full links

**Problem.** Trainers kept 54% of their rate beside a burst of 30 teams' jobs on capped links, and should keep 80%. They go first for memory and threads, but TCP shares a link by connections.

| option | verdict |
|---|---|
| Mark readers' packets | Not built. Only some queues heed marks, and a cloud's cap is not among them. |
| Pace pulls to the link's rate, less 1.3 times the readers' | Not built. A paced link never shows its rate, and workers on one machine share it. |
| Hold pulls while an answer to a reader is under way | Not built. One reader with a slow link of its own would stop all jobs. |
| Pause before each pull, for a multiple of a pull's time | Built, and taken back. It needs no rate. Where links have room pulls are quick, so the pause is short. |

The source tells the readers' share s of its recent bytes, and the pause is K s^P pulls' time. These figures are from `sim/readers_first_test.cc`, with six machines and one seed.
Each pair is what readers and jobs keep of their rates alone. Readers either take all they can, or want 30% of the links, which leaves a job at most 0.7.

| K, P | pulls in the means | spread of a pause | beside one job | beside the burst | 30%, beside one job |
|---|---|---|---|---|---|
| no pause | | | 0.61, 0.52 | 0.68, 0.51 | 0.96, 0.69 |
| 4, 2 | 4 | 100% | 0.74, 0.36 | 0.74, 0.36 | 0.97, 0.64 |
| 8, 2 | 4 | 100% | 0.82, 0.20 | 0.92, 0.17 | 0.98, 0.59 |
| 16, 2 | 4 | 100% | 0.87, 0.13 | 0.96, 0.12 | 0.99, 0.48 |
| 12, 2 | 16 | 30% | 0.68, 0.44 | 0.87, 0.23 | 0.97, 0.70 |
| 32, 4 | 8 | 30% | 0.59, 0.45 | 0.92, 0.16 | 0.96, 0.71 |
| **16, 3** | **4** | **30%** | 0.81, 0.20 | 0.90, 0.17 | 0.97, 0.67 |

One short job gives noisy figures. The price is plain: beside readers that would fill the links, jobs get a sixth of their rate in place of half. Readers that want 3% cost a job nothing.
Spare copies, loads and small jobs do not pause.

The first version had means of 16 pulls and paused for at most a second. On real processes it gained nothing: 0.65 against 0.62. A worker had only about 40 pulls in the whole burst, which took a second each.

**On real processes, no gain has been shown.** Five pairs ran side by side on an overloaded machine, with 24 workers on six links of 100 Mbit/s and four readers. Without pauses the readers kept 0.81, 0.56, 0.65, 0.90 and 0.73, and with them
0.62, 0.72, 0.66, 0.53 and 0.72. Their rate alone varied from 26 to 78 MB/s, so those shares say little. Beside the burst they read 35, 43, 42, 23 and 38 MB/s without pauses, and 29, 45, 43, 25 and 43 with them.
In the two calmest pairs the burst took a quarter longer. Either the readers lacked cores, or the longest pause of 2.6 s is too short for tasks that have only two or three rounds of pulls.
In one run the driver repeated many pulls, perhaps because paused tasks looked stalled, so a pause now counts as idle time. The command was
`python3 -m bench.faults.slow_machine --dead 0 --slow 1 --readers 16 --read-share 1`.

**The pauses were taken back, since they can nearly starve a job.** On eight real workers beside eight readers that never stopped, a job with two slow links took 72 s in place of 29, and one beside small jobs 135 s in place of 49.
With a paused worker and a dead driver too, an urgent job of 107 MB took 182 s. Those are single runs. The likely cause is feedback: a pause raises the readers' share, which lengthens the pause. So the readers' 80% is missed.

## First batches

With the driving coordinator killed, the slowest 1% of first batches took 0.62 s in one benchmark and 1.84 s in `bench.epoch.unsteady`. That now logs each slow request.
The coordinator's death was the wrong suspect. Nearly all slow requests went to holders, and they took 1 to 2 s from the job's first second to its last.
A worker there has about 2 MB of pulls under way on a link of 16 Mbit/s, which is a queue of one second. A first batch stands in it twice, to connect and to ask.
So the wait is a job's window divided by the link's rate.

A longer pause while answers to pulls took over 100 ms did not help: the slowest first batch took 3.6 s against 3.7, on a busy machine. All of a window's pulls draw their pauses at once and a second before they act,
so the queue swung between 0.07 and 1.2 s. That term was taken back.

A narrower window did help. While any reader was about, it shrank to as few as four pulls if those took 150 ms more than twice the quickest. On eight real workers, ranks then resumed 32 times during the job in place of 16.
The slowest first batch took 3.6 s in place of 4.8, and the slowest later one 1.8 in place of 3.9, in one run each on an overloaded machine. But simulated jobs on eight workers took 1.13 times the ideal in place of 1.10 on
a steady fleet, 1.52 for 1.43 on a mixed one, and 1.31 for 1.17 with stalls and slow links. A cluster nearly always has a reader, and ranks read ahead after their first batch. So that was taken back too,
and on links this slow the target of 1 s is missed.

A holder whose machine vanished cost a batch the whole timeout of 2 s, because Python could not tell it from a busy server. Now a request that has a spare to turn to ends once the machine has acknowledged
nothing for 0.5 s, which its kernel does however busy the worker is. Behind a queue of over 0.5 s that turns to the spare for nothing, so a reader drops the rule while its answers take that long. A worker that is frozen still costs 2 s.

## The pauses on quiet cores

**The readers gain there, and the jobs pay for it.** 1c27d7c3 ran with and without them side by side, on 16 cores each:
`python3 -m bench.faults.slow_machine --machines 15 --dead 0 --slow 1 --readers 10 --read-share 1 --records 2000000 --runs 2 --check-bytes 2e7`.

| | readers keep | the burst, s | the median small job, s | the large job alone, s |
|---|---|---|---|---|
| without pauses | 0.50, 0.44 | 21.2, 19.4 | 3.2, 3.0 | 4.2 |
| with them | 0.88 | 61.2 | 2.9 | 4.0 |

Alone the readers took 156 MB/s, of the links' 188. Beside such readers the burst takes three times as long, as the simulator foretold.
There is only one burst with pauses, because a limit of 200 s on the whole command ended the second.

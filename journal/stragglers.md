# Stragglers and the cost of a fault

**Superseded** by [second-attempts](second-attempts.md) at `85b46fe`. The figures that it links to were in
`docs/recovery-times.md` until then.

## The problem

A job ends with its last task, so one slow worker must be found and worked around. But on full links every
worker looks slow now and then, and each wrong verdict throws work away. Most of this story is about
wrong verdicts. The current figures are in `docs/recovery-times.md`, and the
first table, whose worst runs missed four targets of five, is in [fault-testing.md](fault-testing.md).

## First thresholds, on 8 real machines with 1 Gbit/s links

A task was behind once it had taken 1.2 times the usual time and had 2 times to go, and a puller reported a
late pull after 1 s. While pulls overran the queues, that shunned 7 healthy workers in one job. After the
pull window was cut it was still 2 to 4 a job. Then came asking again on a new connection, 4 times to go,
and 0.8 s to catch up.

## What was left, with 100 workers on 8 Mbit/s links

I logged the end of every task in 24 jobs of `bench/faults.py`. The suspects were wrong shuns and repair.
Both were real, but neither made the two longest jobs.

**A copy that stalled began again from its first byte.** A flow stood still for the 5 s of its patience, the
task failed with 70 to 90% done, and another worker fetched all of it. That made the paused job of 33.5 s, and
the one of 35.7 s whose coordinator was killed, where the takeover itself had cost nothing. The first
log did not keep the error, so the stall is inferred from the times and from the lack of any verdict. A copy
now goes on from the same byte on a new connection after 1.5 s (c4fe4aa).

**One verdict did two things.** When pullers waited for a source, its runs were moved and its own tasks were
taken away. The first sends nothing, since other workers hold the blocks. The second costs one or two
shares and a second round of pulls. A job without a fault that shunned two workers took 30.7 s and 3.5 extra shares.

| a source that others wait for | healthy workers shunned | job with a slow worker, seconds |
|---|---|---|
| is shunned | 3 in 24 jobs | 27.5, 28.3, 29.7, 31.1, 31.6 |
| only loses its runs | 0 in 15 | 29.5, 33.4, 33.7 |
| loses its runs, and is shunned if its own task has under a quarter of the median pace (kept, 66f3f34) | 0 in 120 | median 29.4, worst 33.3 of 20 |

I had expected the second to do, because the slow worker's own task would be found to crawl. It was, but
only at 13 s instead of 5, once enough tasks had finished to compare with. By then the worker had been
given a copy too, so twice as many cells were made again, at the busiest moment. That version was never committed; it
is the third without `ShunRelievedLaggards`.

**The run of 108 s.** Judging a task by the time since it last waited for others does not cure it, as I read the
code. Any late pull counted as waiting, and a slow puller may always have one; every run that moved also reset the clock
of every task. Now a task is excused only while late sources are at least half of what it lacks, and that
time is subtracted. `stragglers_test.cc` has the case. I never saw the long run again, before the change or after, so
its cause remains a likely one.

**Repair ran beside the job.** Jobs that went on for more than 15 s after the fault sent 5.7, 6.8 and 8.0 extra
shares. A silent worker's copies now wait up to 60 s while jobs run (d29455f). The price is 45 s more with
two copies of three; a blob with one copy left does not wait. The benchmark also brings the worker back at the
commit (6135b22), so its shares leave repair out, and the first table's do not.

**A killed worker was tried again.** Its first shun lasted 2 s and the roster misses it after 2.5 s. In between
it was the idlest worker, and was given a copy. The first shun is now 3 s.

## The two misses, traced

Twenty rounds on 6135b22 left two: one kill at half time took 1.25 times, and one killed coordinator 3.4 s more. My
guesses were slow flows at the end, and two whole copies on one worker. This time every run logged each task's end.

**The kill was the second guess, and no accident.** At 0.4 to 0.45 of the job, when copies begin, 10 of the 18 kills of
the trials below that had one task a worker and BBR took 32.3 to 34.3 s, and no kill at another moment did. Destinations
were ranked by their number of copies, so a worker that had two of the lost worker's single cells looked busier than one
with a whole segment. The three that I read all ended with two whole copies on one link.

| destinations are ranked by | what happened |
|---|---|
| copies under way | as above |
| whole copies first (9e962f8) | all 16 single cells went to the one worker without a whole copy. Two pauses took 36.6 and 38.4 s |
| whole copies first for a whole segment, and all copies for a cell (kept, bff984a) | five kills at 0.4 to 0.5 took at most 30.5 s, and the worst of all 12 took 31.3 |

**The coordinator's miss is the spread of any job.** It came again, with 32.9 s. The last order task ended at 16.9 s, before
the kill, and its copy took 16.0 s and ran on through the takeover. Two tails add up:

- *Copies* take 10 s in the median and up to 17. `ss` showed why. A BBR flow that has measured its least round trip on an
  empty link, 0.05 ms, keeps a window of 28 to 40 packets while its acknowledgements wait 100 ms behind the receiver's own
  sending. It runs at half the link's rate until that measurement expires, after 10 s.
- *Order tasks* end at 12.5 s in the median and up to 20. I thought that a copy arriving at the same worker delayed them, but
  when that began made no difference. With all copies held back they ended by 14.0 s, so it is the copies
  that their sources are sending.

Each of these ran on 8 cores of its own. Before them, 20 jobs without a fault had taken 26.4 to 31.2 s.

| trial | jobs without a fault, seconds | why it was not kept |
|---|---|---|
| copies wait until 15 in 16 order tasks have ended (384bedf, taken back in c0e1cad) | 28.0 to 31.1 in 14 | the last sixteenth is as late as ever |
| a pull makes way for another after 1.3 times the usual time, not 4 | 26.3 to 30.9 in 16 | no narrower |
| both | 27.4 to 30.4 in 16 | no narrower |
| CUBIC, and copies wait | 24.2 to 30.6 in 8 | no narrower, and the choice is the system's |
| two order tasks for each worker | 26.5 to 28.6 in 8 | the best, since two flows share each link. But it halves the pieces, which costs CPU on fast links |

Holding every copy until the last order task had ended gave 28.0 to 28.3 s in 4 jobs on the shared machine. I left it,
since one paused worker would then hold up all copies.

## Two tasks for each worker after all

A worker alone on its link now gets [more tasks](filling-the-wire.md#how-many-tasks-a-link-needs), which here is the two that
did best above. In 12 rounds at `2516068` the worst kill fell from 1.13 to 1.07 times, the worst pause from 1.21 to 1.05, and
the worst killed coordinator from 5.1 s more to 1.1.

A first try gave each cluster 4 cores, beside a compile. They were full of the kernel's shaping, coordinators took jobs from each
other for silence, and 2 of the first 8 jobs took 40 s, one with 32 extra shares. I stopped it and gave each cluster 8 cores. It does show
a weakness: a driver that has been replaced shuns every worker that turns it away, until it learns of that from etcd.

## What remains

- **Now and then a job is 3 s over the median by bad luck:** 1 of 24 that lost no worker, with one task each.
  Making a lagging segment again in parts
  would cap that, for a share and a half of extra bytes each time. It was not built.
- **The last whole copy can still meet another,** if its own holder is the only worker without one.
- **A pause costs 2.5 s more than a kill** before anything is done, since no connection is refused.
- None of these changes has been timed on real links or with full shares.

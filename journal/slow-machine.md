# One slow machine among many jobs

**Superseded** by [second-attempts](second-attempts.md) at `85b46fe`. The figures that it links to were in
`docs/recovery-times.md` until then.

## The problem

The 72-job mix on 800 real workers took 35.6 s with one machine dead and one on a link of 350 Mbit/s, against 19.1 s
without. There were three suspects: each job waits out the dead machine for itself, repair competes with the jobs,
and the slow machine gets a full share of the work.

I ran the mix of `bench/teams.py` (3.4 GB, no readers) on 24 namespaces of 4 workers, behind links of 100 Mbit/s with
an MTU of 9,000 and queues of 100 ms, on 8 cores. That trial script became `bench/slow_machine.py`, which keeps the
lab's MTU of 1,500 and queues of 200 ms, so its figures in `docs/recovery-times.md` differ.

| seconds to the last commit | before | with shared verdicts |
|---|---|---|
| all well | 25.2, 25.9, 26.0 | not run |
| one machine dead | 26.5 | not run |
| one link at 0.75 | 32.2, 31.9; with one dead too 32.5 | 26.5, 27.0 |
| one link at 0.35 | 43.0, 36.1; with one dead too 37.3 | 27.1, 26.3 |

The dead machine cost only its share, so the first two suspects were wrong, at this size. The machine at 0.75 sent
1.12 times the mean, and ran alone for the last 6 s. Jobs did relieve its workers, but one job and one worker at a
time, mostly after the runs had been pulled, and they all went on giving it order tasks and copies.

## How to tell that a machine is slow

| signal | what I saw |
|---|---|
| the delay of its heartbeats, which cross its queues | A queue is bounded, and healthy machines fill theirs too. For the first 4 s the slow one had 96 to 185 ms and the worst healthy one 98 to 176. It stood apart only after that, by about twice, as healthy machines also did at times. |
| its workers' seconds for each byte, which heartbeats carry already | Not tried. Every order task waits for the slow source, so all workers would look slow together. |
| the verdicts that jobs reach anyway | In one mix 45 were against the slow machine, and at most 1 against any other. |

I had expected to need heartbeats, and the log of verdicts showed that nothing new had to be measured. Each
coordinator counts its own jobs' verdicts (1abe7f5). All three named the machine within 2 s of each other, 7 to 9 s
into the mix, so they do not tell each other.

## What to do about it

Shares in proportion to speed need a speed, and a loop that settles within a few tasks. I did not build that. A
machine that lags is left out of new work altogether, like one that is being drained, and its runs are made again
by the holders of the other copies, which sends nothing. Its running tasks go on. That costs one machine's share, so at
most one in eight is left out, and a cluster of fewer than eight machines gains nothing.

It ends after 60 s, and a machine that is still slow must be found again. The second column above includes two such
rounds. It was measured with a threshold of three verdicts, which once named a healthy machine too; it is now four.

## Not confirmed on real machines

One try on 800 workers was void. I had put each coordinator and its etcd on a single core, and logged every task's end.
They lost their leases again and again, before any fault, and a job of 48 GB took over 40 s.

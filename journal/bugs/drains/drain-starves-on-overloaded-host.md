# A drain did not end on an overloaded machine

Severity: failure. Fixed in 0.3.0.

**Found by** a developer (a model), running the drill with 12 machines of 10 workers beside the test suite. The machine's load was 100 to 240
on 32 cores.

**How it showed.** `drain --wait` of three machines had not returned after ten minutes. Jobs committed throughout. Nearly every
look of the healer ended with "etcd: no answer in 4.0 s". It shows again when the drill is held to four cores.

**Cause.** The healer's calls stood in their coordinator's line for etcd behind all work without a rank, and gave up after 4 s. That work
includes the workers' questions whether a download may go on. I logged each call's class: on the healer's coordinator, work without a rank held the 16
turns for 92% of the time, nearly all of it with those questions. A look that lost one call began again, and a drain waits for every look.

**First fix.** A background call that had waited out its handicap of a second stood with the work that has no rank, and never gave up
in the line. The drain then took 243 s on four cores. Only taking away the limit of 4 s had failed: no look failed any more, but repairs fell from 64 a minute to 21.

**It came back** with 9 machines and 32 teams on four busy cores, where the healer mended about two datasets or epochs a second. I logged each phase of each look.
A copy took 10 to 50 ms, and seldom waited. But every call to etcd took its second of handicap, and mending an epoch makes eight in a row.
So the 64 looks at once managed about 27 a second, which the teams' new datasets and epochs nearly used up.

That showed a second cause. A holding that had not been looked at was taken to need the most urgent copy. While new ones kept coming, the older
epochs that the drain waited for stayed behind them. In 90 s, the healer made 1,600 looks at epochs and mended two.

**Fix.** Background calls have eight turns of their own. And a holding is taken for urgent only from a change of the workers until its next look.

| code | seeing an epoch, s | listing its new copies, s | the drain, s |
|---|---|---|---|
| before | 2.5 | 5.5 | 570 |
| only the new order | 3.0 | 5.6 | 325 |
| only the own turns | 0.3 | 0.8 | 46 |
| both, beside a simulation and a second cluster | 0.7 | 1.1 | 81 |

These are single runs on a machine whose load was 70 to 100. With `--cache`, 20 machines and eight cores, the drain had not ended after 420 s, and now took 30 s.

Release 0.3.0 took 108 s in one run of its own drill at these sizes. That drill's load is not the same.

Without a load, two of eight workers with 2,000 small epochs drain in 11 to 18 s in five runs, and took 26 s in one run of 0.3.0. Healing after the loss of two more took 21 to 24 s
in four runs and 95 s in one, which was not traced, against 51 s. The simulator does not show it: with 300 epochs, healing took 16 s in each of 15 seeds.

**Wrong guesses.** The trickle beside large jobs, and the shelves' one turn at their disk. Neither took a tenth of the time.

**Tests.** `EtcdLineTest` and `AgendaTest`. The simulator has no line for etcd.

**Cost.** A coordinator may have 24 calls open instead of 16, and a third of them may be the healer's. No request waits for their turns any more.

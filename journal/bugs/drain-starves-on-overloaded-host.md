# A drain did not end on an overloaded machine

**Found by** a developer (a model), running the drill with 12 machines of 10 workers beside the test suite. The machine's load was 100 to 240
on 32 cores.

**How it showed.** `drain --wait` of three machines had not returned after ten minutes. Jobs committed throughout. Nearly every
look of the healer ended with "etcd: no answer in 4.0 s". It shows again when the drill is held to four cores.

**Cause.** The healer's calls stood in their coordinator's line for etcd behind all work without a rank, and gave up after 4 s. That work
includes the workers' questions whether a download may go on. I logged each call's class: on the healer's coordinator, work without a rank held the 16
turns for 92% of the time, nearly all of it with those questions. A look that lost one call began again, and a drain waits for every look.

**Fix.** A background call that has waited out its handicap of a second stands with the work that has no rank. It never gives up
in the line.

**What failed.** Only taking away the limit of 4 s. No look failed any more, but repairs fell from 64 a minute to 21, and the drain
had not ended after five minutes. With the whole fix it took 243 s, on the same four cores, and the drill passed.

**Test.** `EtcdLineTest.TheHealerGetsATurnAlthoughOtherWorkKeepsTheLineFull`. The simulator has no such line.

**Cost.** While the line is longer than a second, each of the healer's 84 tasks can pass the waiting requests once a second.

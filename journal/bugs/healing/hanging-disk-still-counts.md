# Copies on a disk whose syncs hang still counted

Severity: loss. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** One disk's syncs never returned, while the page cache served its reads. `health` named it, but loads were confirmed with two sound copies of three,
and the healer never replaced the copies.

**Causes.** [Only a test that had failed](failing-disk-still-counts.md) voided a disk's copies, and this one's never ended. And a load took the news of a stall for the end of its wait.

**Fix.** A coordinator now times each stall, which begins after 10 s of a test. The disk hangs once it has stalled for 15 s while most others do not, for 60 s beside large jobs,
or for 5 minutes in any case. Its copies are then only sources, as after a failed test. A load waits until the stall ends or the disk hangs.

**Tests.** In `AilingWorkers`: `ALoadCountsNoCopyOnADiskWhoseSyncsHang`, `TheCopiesOnADiskWhoseSyncsHangAreReplaced` and `NoLoadIsConfirmedWhileTheSyncsOfMostDisksHang`.
`NoCopyMovesWhileAllDisksAreOnlySlow` guards the other side. The simulator's disks could only hang in all calls, and can now hang in syncs alone.

**Cost.** With real processes, a load's end took 26 to 30 s beside a disk that had just begun to hang, in place of about 10. Large jobs add 45 s.
Beside one disk with syncs of 12 or 20 s, a repeated load or a last part took 9 to 21 s. A client waits about 16 s for each answer, so by reading, a load can fail beside many disks whose tests take longer, until they are drained.
A coordinator that has just started times a stall anew, and until then calls the healer's report outdated.

With syncs of 11 or 13 s on all of five disks, a tiny first load was unreliable both before and after. Of six runs before, four ended in 333 to 436 s, one failed to store its blocks,
and one still ran after 8 minutes. Of six after, one ended in 367 s, two failed to store their blocks, which this change does not touch, and three still ran after 8 to 10 minutes.
That is too few to rule out that it got worse. In some runs of each kind the healer wrote the part's list anew meanwhile, for a cause that I did not find. With syncs of 6 s, both took 171 s.

**What failed.** With 15 s beside jobs too, `Waves.AWorkerThatCannotWriteDoesNotHoldUpTheOthers` took 56 s, where 48 are allowed: its disk is only slow, but passed for hanging.
I did not try to void the copies at the first news of a stall. The stalls of disks that are all slow are out of step, so each would stand out now and then.

**The last gap.** In 0.5.0, while most disks stalled, a load did not wait for one that had ended a stall in the last minute. If they then hung, it counted their copies.
Both exceptions are deleted, so only a passed test proves a disk. A load on disks that are all that slow may now fail instead. See `tests/faults/test_slow_disks.py`.

**Loads on disks that are all slow.** An independent tester (a model) measured that last change, with real processes and a tiny first load. With syncs of 6 s it took 170 s.
With 11 to 13 s, it failed on five disks and took 587 s on three. There were two causes.

| change, in the simulator on 3 and 5 machines | loads that end with syncs of 5 to 7 s | 8 to 10 s | 11 to 13 s |
|---|---|---|---|
| none | 6 of 6 | 5 of 6 | 1 of 6 |
| both below | 6 of 6 | 6 of 6 | 6 of 6 |

- The stalls were out of step, so each disk stood out now and then, and the client gave up its calls to it. Disks are now compared by whether they have stalled in the last 30 s.
  That only delays the verdict that one hangs, and proves none.
- A seal needs two tests and three syncs, and the client waited at most 32 s. After a failed seal it now waits 105 s, as it does for a join.

I did not measure the two apart. Five real loads at 11 to 13 s then all ended, in 343, 355, 382, 548 and 681 s. In the slowest, the healer wrote the list anew every 41 s.
My guess is that its next listing waits for its own write's syncs. A block's three syncs must still fit into 40 s. Disks that take 1 s for *every* call still fail loads in the simulator.
The test is `ALoadEndsWhileAllDisksAreOnlySlow`.

# What testers made of the first fixes after 0.4.0

Ten independent testers (models) reported 97 bugs. Three of them tested 0.4.0, and found 38. The other seven tried to break the fixes, and about half of
their finds were caused by a fix. One of those lost data, so [that part of its fix was taken back](bugs/long-stalls-stop-all-jobs.md).

Two recorded runs under about 60 faults each, with 34,479 and 18,682 events, showed no loss and no wrong byte. The second showed the false 401 before a restore,
which was fixed afterwards. No recorded run has the last fixes.

## Changed tests

- A test of stopping the whole cluster was eased to fit a fix, a test of healing gained a pause, and a test of Fabric gained a call that hid a bug. Testers noticed
  all three, and they are as strict as before again.
- Two tests of ranks are less strict. Ranks may no longer read two datasets in different orders, or two batches alone, since ranks on different copies make the same calls.
- The test of a part beside another's leftovers now requires success, but has no recorded part and waits for three requests, not for 40 s.

## The second ten testers

Three tested the code after those fixes, and found 29 bugs. Seven tried the next fixes, and found 54, of which a fix had caused about 30. One of those lost data: a node
took a maintenance that had just ended for a reason not to drain. Six recorded runs with 53,916 events showed no loss and no wrong byte. The checker that they began with
tied a withheld dataset to a later load of its name after a restore, and was mended first.

A mistake of ours weakens their comparisons. The programs that they were given as those from before the fixes were really 0.4.0's. So where a tester says that a fix caused a bug,
it has shown that 0.4.0 lacks it, and has picked the commit by reading.

## Not traced

- `WavePace.AHiccupCostsAboutItsLengthAndMarksNoWorker` misses its bound in 1 of 25 seeds, and later by 0.05 s in 1 of 12.
- In 2 of 9,000 seeds, a job or a read beside a slow or badly linked machine passed the simulator's bound. In one of 5,000 earlier ones, the removal of a dataset never ended. None of that showed in 25,000 later seeds.
- On a busy host, no notice of 10 s ended in time, where 0.4.0 managed three of seven. A notice now also waits for running loads.
- Once, the checker got a 403 just after workers were killed. Another test's cluster had probably taken a dead worker's port.

## Leads

- A job on a cache may fail for good while the only machines with its mount reboot.
- Restarting the only metadata host while all workers have notice ends those notices.
- Teams of one name from 0.4.0 share one mark of removal. `team rm` after restoring an older backup may strand that team's data.
- A `Bookmark` over [folders that come in turn](bugs/bookmark-over-folders-in-turn.md), with two numbered passes each, resumed wrongly at 6 of 21 steps. So did [a save just after a look](bugs/saved-look-without-a-loop.md), with no loop open.
- `test_a_load_that_fits_outlasts_a_killed_one_of_its_part` passes even if the load is charged in full.

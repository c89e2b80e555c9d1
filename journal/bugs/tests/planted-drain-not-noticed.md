# The simulator no longer noticed a planted bug

Severity: minor. Fixed in 0.3.0.

**Found by** a developer (a model), running `sim/plant-bugs 2000`.

**How it showed.** `drained-beside-a-reboot` failed none of 2,000 seeds, and `reclaiming-during-a-load` failed only 2. The
script's default had been raised to 10,000 seeds, where the manual of 0.2.0 promised 2,000.

**Cause.** Since [a draining copy stays listed](../drains/draining-copy-unlisted-early.md), a second rule holds such a drain up, so
the patch planted hardly any bug. Both bugs also need a rare cluster or moment: no machine to spare, or a pause between two parts.

**Fix.** The patch removes both rules. 2% of seeds drain the only spare machine beside a reboot, which now outlasts the healer's
grace beside jobs, and 4% pause the users when the first part is confirmed. The two bugs fail 11 of 2,000 seeds, and 13 of the first 1,530.

**Wrong guesses.** I first blamed the rare cluster alone, and then the short reboot. With both mended, one seed of 2,000 still
showed the bug. Another seed's log showed a drain that waited although the planted line let it go.

**Also.** The simulator excused any failed job after 50 s of trouble, as the manual of 0.2.0 did. It now does so only in
seeds with [the two faults that still can fail one](../jobs/job-gives-up-intact-input.md). Telling those by the error's text missed a case in 20,000 seeds.

**Test.** `sim/plant-bugs`, whose default is 2,000 again.

**Cost.** None.

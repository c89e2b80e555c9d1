# A notice was spent on caches

Severity: loss. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** Three machines had 20 s. They sent 278 MB of caches, whose source was intact, and none of the 16 MB that only
they had of a piped dataset.

**Cause.** A cache has one copy, so each of its blocks on a leaving worker had the highest urgency. And a look gave its turn up
only between two levels of copies.

**Fix.** Caches go after the last copies of blocks and of segments. A look ends early whenever another with such copies waits for
its turn.

**Tests.** `Notice.SavesWhatHasNoSourceBeforeCaches`.

**Cost.** A cache that is drained no longer uses the disks' reserve.

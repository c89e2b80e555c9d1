# One slow disk among three machines failed loads

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** Each sync on one worker took 3 s. `dataset add` failed after two minutes with "took over 2.0 s for one
block", although that worker stored every block that it was given time for. With four machines it went round it.

**Cause.** The client gave up a late call for another worker even where there was no other. And each block had two
minutes of its own, which ran out while the blocks took turns at the slow worker. Lastly, the part's document had
only 10 s for its syncs.

**Fix.** A call to a worker that the copies cannot do without is never overdue; it ends only if the worker stays silent.
Any block that is stored restarts the two minutes of those that wait. A document gets 40 s, and the client waits longer
for it after each failure.

**Test.** `Loading.OneSlowDiskFailsNoLoad`.

**Cost.** A document that only a paused worker could take is given up after 40 s instead of 10.

**What failed.** With only the first two changes, syncs of 4.5 s still kept a load from ending. With all, a load of 1 MB
took 75 s at that pace, and 194 s with syncs of 12 s.

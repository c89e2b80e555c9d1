# One slow disk among three machines failed loads

**Found by** an independent tester (a model).

**How it showed.** Each sync on one worker took 3 s. `dataset add` failed after two minutes with "took over 2.0 s for one
block", although that worker stored every block that it was given time for. With four machines it went round it.

**Cause.** The client gave up a late call for another worker even where there was no other. And each block had two
minutes of its own, which ran out while the blocks took turns at the slow worker.

**Fix.** A call to a worker that the copies cannot do without is never overdue; it ends only if the worker stays silent.
Any block that is stored restarts the two minutes of those that wait.

**Test.** `Loading.OneSlowDiskFailsNoLoad`.

**Left.** A coordinator gives a worker 10 s to store a document. So a load that needs a disk slower than that still
fails, with the cause. With syncs of 4.5 s, a load of 30 MB had not ended after 280 s.

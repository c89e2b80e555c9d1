# Syncs of 5 s failed loads that need that machine

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model). It is what the fix in [slow-disk-fails-loads](slow-disk-fails-loads.md) left.

**How it shows.** One of three workers takes 5 s for each sync. Three small loads beside two jobs fail after about 165 s, with
nothing stored wrongly. With more machines, loads go round that one.

**Causes.** A trace of the syncs showed all nine of the worker's threads busy with them, so that even the disk's test stalled.

1. While any blob was being committed, every listing of any owner synced two folders. It took 10 s, was given up after 5 s, and
   was repeated. **This is fixed:** only a commit of the same owner makes a listing sync.
2. A call that the client gives up after 5 or 10 s still takes a thread for its three syncs, and so does its second call.
3. A worker that has once been too slow for a listing is in doubt. The last step of a load gives it 1 s for another, and then
   counts its copies as gone. **This is fixed too:** if no other machine could take its place, it gets 40 s more for each step. The
   client then has to wait longer for the joining of parts, which it does once that has failed for a minute. Neither change is enough alone.

With only the first fixed, one of the tester's three loads ended after 148 s, and two were still running after 200 s.

**What failed.** Doubling the client's wait for the joining of parts changed no outcome in the simulator, and was taken out.
Signs of life during a sync were not tried: they would also keep a load waiting for a disk that hangs.

**Tests.** `Blobs.AnUnfinishedCommitMakesOnlyItsOwnerSync`. `Loading.ALoadOfPartsThatNeedsASlowDiskEnds` shows the third cause.
The second remains, and the tester's three loads beside two jobs have not been repeated on real processes.

**Cost.** 2 KiB of counters in each worker. A load that needs a worker which does not answer learns that up to 40 s later.

# A repair could end with copies on a drained worker

Severity: loss. Fixed in 0.5.0.

**Found by** an independent tester (a model), from reading.

**How it showed.** No drain waits for a load that repairs a dataset, and that load hears of a drain up to 30 s late. A whole dataset was safe, since the join counts its
copies. A part of an unfinished one was confirmed once each block could be read anywhere.

**Fix.** A repair ends only once the blocks that it has sent have their copies on workers that stay.

**Test.** `LoadCopies.ARepairCountsNoCopyOnADrainedWorker`.

**Cost.** Such a repair waits for the healer. A drain still does not wait for it, so a repair from a pipe must be repeated if all new holders of a block are taken away at once.

**What else was weighed.** Listing a repair as a load would count its bytes against the quota a second time.

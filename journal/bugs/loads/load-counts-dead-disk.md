# A load counted the copies on a disk that was known to be dead

Severity: loss. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A disk died near the end of a load, and `health` named it. The load was confirmed with two sound
copies of many blocks, and two more losses destroyed the dataset.

**Cause.** A worker's receipts held until it restarted or a read met damage. A failed disk test is neither. The fix that
brought in those states had dropped the check of the disk.

**Fix.** A worker whose disk fails its test is always asked what it has, for loads and commits alike, and counts for
nothing if it does not answer.

**Test.** `AilingWorkers.ALoadCountsNoCopyOnADiskThatIsKnownToBeDead`.

**Cost.** One more request to such a worker at each seal and commit, and up to a second if it hangs. The disk is tested
every 10 s, so a death just before the end of a load is still not seen.

**What failed.** My first two tests passed without the fix. In the second, the worker still passed blocks on, and those
reads gave the disk away.

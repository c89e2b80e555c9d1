# A job committed although a segment was known to be lost

Severity: minor. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** While workers stalled in turn, a job committed 30 s after the disk with its only segment had been wiped. The epoch was rebuilt, so its reader only waited.

**Cause.** Under stalls, it takes long to store the epoch's document. If workers came or went meanwhile, the copies were counted again, but not where one copy was enough.

**Fix.** They are always counted again then. A job that lacks a segment makes it before it commits.

**Test.** `Commit.WaitsForASegmentThatIsKnownToBeLost`, which failed for each of its three seeds.

**Cost.** One more survey, only if workers came or went during the commit. In the simulator, with ten seeds each, a job on six workers of which five stall in turn took 68 to 81 s, against 65 to 78.
With all six, it took 182 to 353 s, against 169 to 339.

**What else was weighed.** The segment can be computed again, so the commit broke no promise of data, and could have stayed. But the manual says that a loss is noticed within seconds.
To count silent holders too would have spared the stalling ones, but would have missed a machine that is dead.

**Second fix.** The next tester (a model) wiped a holder while the job waited for machines, before it stored the document. That wait took the changed roster for the one in which the segments were made.
The roster is now noted when the exchange ends. `Commit.WaitsForASegmentThatWasLostWhileItLackedMachines` shows it. All that tester's 788 jobs under faults near the commit ended with right bytes.

A holder can still be lost between the last count and the write to etcd, which may wait for a quorum. No commit can rule that out, and it is the same as a loss just after it.

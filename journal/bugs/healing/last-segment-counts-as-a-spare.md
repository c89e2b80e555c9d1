# The last copy of a segment that nothing could rebuild counted as a spare

Severity: loss. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** An epoch's files in place had been deleted. Beside large jobs, two single losses two minutes apart destroyed six of its segments.

**Cause.** All copies of segments had the urgency of a new epoch's spares, and trickled with them.

**Fix.** An epoch that has lost copies is repaired as a dataset is. If one of its datasets is in place or damaged, its last copies wait for no grace, and get [nearly all of their links](../../shared-links.md).
Files in place can go without a sign, so the healer does not look whether they have.

**Cost.** A restart of over 2.5 s has the last copies of such epochs copied, and the surplus is deleted afterwards.

**Test.** `Repairs.TheLastCopyOfASegmentWhoseFilesMayBeGoneWaitsForNothing` and `Repairs.AnEpochGetsAThirdOfTheLinksBesideLargeJobs`.

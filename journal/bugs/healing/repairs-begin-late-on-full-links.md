# On full links, repairs began 20 s late

Severity: minor. Fixed in 0.6.0.

**Found by** a developer (a model), who saw it once in the simulator and did not trace it. The limit of its test was then raised from 36 to 67 s.

**How it showed.** Beside large jobs, the repair of an epoch began 35 s after a loss, and not 15. With the first limit, 11 of 16 seeds failed, and 6 of those had made no copy by then.

**Cause.** Full links delay heartbeats, and a survey lengthens the grace by that *slack*, here 0.2 s. But the healer asked for the look when the plain grace ended.
That look found the worker still excused, and the next one came 20 s later. The longer graces had the same fault.

**Fix.** Both use `SilenceAgainstGraces`.

**The other five seeds** had another cause, which also made `Repairs.TheLastCopyOfASegmentWhoseFilesMayBeGoneWaitsForNothing` fail at one seed in 16. A spare goes to the least busy worker.
When a copy ends, its receiver is the least busy and its source is free, so the same two paired up again and again. One machine held up to 11 of a lost one's 32 other copies, and its link set the time.
A worker now counts as busier for each of the source's last 16 spares that it got, up to three. No machine then held more than 5. Counting only the very last spare was not enough, since four end together.

**Tests.** `Repairs.AnEpochGetsAThirdOfTheLinksBesideLargeJobs` has its limit of 36 s again, and three seeds. The repairs take 24 to 28 s. `Repairs.TheSparesOfAMachineAreSpreadOverAllOthers` has the spread.

# A coordinator that was cut off a third time kept its jobs

Severity: minor. Fixed in 0.5.0.

**Found by** an independent tester (a model), in 2 of 3 runs.

**How it showed.** The jobs stood still for 28 s, where another coordinator usually takes them after 3. The simulator showed 35 s after two outages of 20 s. No release had this.

**Cause.** Since [the fix for long stalls](long-stalls-stop-all-jobs.md), workers that only stall count for a coordinator's fitness. To one that is cut off again and again, all workers seem to stall.

**Fix.** The answer to a colleague's probe says how many workers are live. A coordinator that has heard at most half as many as a colleague for 2.5 s stops counting those that stall.

**Cost.** If a coordinator is cut off from its colleagues too, they take its jobs by their probes, as before. That case was not run after repeated outages.

**Test.** `Handover.EarlierOutagesOfACoordinatorDoNotDelayIt`.

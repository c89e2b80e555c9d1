# `eshuf workers` named the wrong worker as slowest

Severity: wrong answer. Fixed in 0.4.0.

**Found by** an independent tester (a model).

**How it showed.** With one slow link, the line named a sound machine, and the manual said to drain that one.

**Cause.** It went by the time of each worker's tasks, which includes waiting for the slow one. The slow one soon had no tasks at all.

**Fix.** The listing shows the score by which jobs avoid workers, and names the highest, or nobody.

**Tests.** `Lateness.AllCoordinatorsLearnOfASlowLinkFromOneJob`, `AJobDoesNotWaitForSlowCores` and `WithoutAFaultEachByteIsSentOnce`.

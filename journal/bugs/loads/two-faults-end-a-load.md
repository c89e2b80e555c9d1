# Two faults minutes apart ended a load that made progress

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A worker that read a large S3 object restarted, and so did the next one 124 s later. The load failed
at once.

**Cause.** The two minutes without progress counted from the first failure.

**Fix.** A new copy, or bytes read, begin them anew, up to ten failures.

**Test.** `Loading.ProgressBetweenTwoFailuresKeepsALoadGoing`.

**Cost.** None.

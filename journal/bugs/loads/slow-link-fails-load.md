# A load on a slow, steady link failed

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A short block arrived first, and the long one was then given up and sent anew until the load failed.
So was one record of 2 GiB on loopback.

**Cause.** The time of any finished call was the measure for all.

**Fix.** Only calls of about the largest size so far are measured, and a larger one is never overdue by them.

**Test.** `Loading.AShortBlockDoesNotMakeALongOneOverdue`.

**Cost.** A worker that crawls is noticed later until a block of full size has arrived elsewhere.

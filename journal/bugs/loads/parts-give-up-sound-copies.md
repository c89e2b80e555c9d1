# Parts that load at once give up sound copies

Severity: minor. Fixed in 0.4.0.

**Found by** a run on 60 machines, where a load sent 2.76 bytes for each in place of 2.05. Ten network namespaces with capped links showed such an excess too.

**How it shows.** The load is right, but takes a fifth longer or more. A few machines send half as much again as the others.

**Cause.** A part's first copy stays on its machine, and takes milliseconds. It set the measure for the copies that cross a link, eight of which
take over a second together. So they all seemed overdue, and were sent again. We had blamed overflowing queues, but in the namespaces no packet was lost.

**Fix.** A copy that stays sets no measure. A second call that gains nothing also doubles the wait for the next.

**Test.** `Loading.CopiesOverSlowLinksAreNotJudgedByTheOneThatStays` in `sim/loading_test.cc`.

# A commit tried every block on a machine that could fetch none

Severity: minor. Fixed in 0.4.0.

**Found by** the simulator: seed 82915 at `c431aea9`.

**How it showed.** A job stayed at committing, for a time that grew with the dataset. Nothing was lost.

**Cause.** The dataset lacked its copies in one rack, whose only machine answered the coordinator but could not reach most workers. A job first
[tops its dataset up](../../../src/cluster/coordinator/holdings/top_up.h), and copies its own epoch once a block cannot be copied. But a copy that had failed went to the end of its
source's line to look for another destination. So no block learned that there was none until every other block had waited its 10 s.

**Fix.** A retry goes first among the copies of its urgency.

**Not changed.** A worker stays with a silent source for 6.5 s, so the coordinator gives the copy up before the third source is asked. Asking all
sources briefly first would also change how readers behave under load.

**Test.** `Racks.ACommitDoesNotTryEveryBlockOnOneThatCannotFetchAny`. Its job of 300 blocks took 382 s, and now 22 s.

# Thirty teams made a large cluster collapse

Severity: failure. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** With no fault, 30 teams on 800 workers took 46 and 89 s for work of 10 s. On real machines it never
ended.

**Cause.** Tasks that waited behind other jobs looked late, and were cut into second attempts, which made more tasks
late.

**Fix.** Tasks wait for [seats](../../seats.md) at one scheduler, and all second attempts and takeovers draw on [one
budget](../../collapse.md).

**Test.** `sim/crowd.cc` fails if extra tasks, pulls or connections pass 5% of the useful ones. The planted bug
`crowd-taken-for-slowness` shows that it would notice.

**Cost.** One coordinator drives all large jobs. A verdict on a slow machine can wait for the budget. [The
costs](../../crowd-costs.md) were measured while large workers had waves, which small workers never used.

[The entry on the collapse](../../collapse.md) has what did not cure it.

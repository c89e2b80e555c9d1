# One wrong clock extended or ended tokens and signed addresses

Severity: leak. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** With one coordinator two days behind, expired tokens and addresses worked, on the workers too. With it two
days ahead, valid ones were refused. The simulator saw the refusals, but had been made to accept any 403 after a redirect.

**Cause.** Each coordinator set and judged expiry by its own clock, and workers went by the slowest coordinator.

**Fix.** Coordinators take the median of the machines' clocks from the heartbeats, and tell that to the workers
(`fleet/cluster_clock.h`). While too few machines are heard, the last verdict runs on by the monotonic clock. The simulator
now excuses a 403 only in a run with too many wrong clocks to outvote.

**Test.** `Access.OneWrongClockNeitherExtendsNorEndsIt`.

**Cost.** A coordinator that has not yet heard machines that agree answers 503 to whatever expires. With fewer than three
machines nothing can outvote a clock that is wrong from the start.

# A coordinator kept a wrong clock that a second machine contradicted

Severity: leak. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A coordinator started while only its own machine was up, whose clock was two days ahead. When a second
machine came back with the right time, valid tokens were still refused. Two days behind, expired ones worked.

**Cause.** Two clocks that disagree give no verdict, so the last one ran on, although it rested on one of those two.

**Fix.** A verdict that no second machine has confirmed is dropped when two disagree, and whatever expires gets a 503 until two
agree or three are heard. That is what happened already if both were heard from the start. A machine also counts until it is
drained, so that a long absence does not turn three machines into a cluster of two.

**Tests.** `Access.AClockThatASecondMachineContradictsJudgesNoToken`, and `test_one_wrong_clock_of_two_ends_no_token`.

**Cost.** In that state, loads and the command's reads wait too, since their passes expire.

**What no rule can tell.** A coordinator that hears one machine sees the same heartbeats and the same metadata whether that
clock is two days ahead or the cluster was off for two days. It must believe the clock or refuse in both cases. Refusing would
stop `cat` after two of three machines are lost, which an epoch must survive. The same holds for a cluster that has only two
machines, where refusing would last for good. And a worker keeps the last time that it was told until the next verdict.

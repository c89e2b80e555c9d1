# A deletion on a machine that had left held up the next notice

Severity: minor. Fixed in 0.5.0.

**Found by** the simulator.

**How it showed.** In one random mix of departures, a notice moved nothing for 15 s.

**Cause.** The healer was deleting old copies on a drained machine when that was switched off. It waited 60 s for the answer, and
a dataset gets no copies while it is being tidied.

**Fix.** That wait ends when the workers change.

**Tests.** `Notice.WaitsForNoDeletionOnAMachineThatIsGone` and `Pairs.*`.

**Cost.** The rest of such a deletion comes a few seconds later.

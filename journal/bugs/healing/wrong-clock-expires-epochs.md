# One wrong clock and one restart removed epochs that had a week to live

Severity: loss. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** A coordinator whose clock was weeks ahead restarted while the others were down, and removed them as
expired.

**Cause.** Alone, it had only its own clock.

**Fix.** Heartbeats carry each worker's time, and the median machine has a vote. Nothing expires, and no expiry is set,
while fewer than two of several machines are heard. See [good-copies.md](../../good-copies.md#clocks).

**Test.** `ALoneCoordinatorWithAWrongClockRemovesAnEpochOnTime` in `sim/losses_test.cc`, and `sim/expiry_test.cc`.

**Cost.** A wrong clock can delay an expiry by its error.

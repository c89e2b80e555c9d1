# A dead worker's drain waited for another's maintenance

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** `drain --wait` of a dead worker said that it waited for copies, but none was made until the maintenance of
another worker had ended.

**Cause.** A drain ends only when all copies are live. Maintenance gave way to that, but only if the draining worker answered. And
after a restart, a coordinator took any holder that it had not heard for the drained one, also one in maintenance.

**Fix.** The count knows of drains of silent holders too, and a holder in maintenance is not taken for another.

**Tests.** `Maintenance.HoldsUpNoDrainOfADeadMachine` and `CountCopies.*`.

**Cost.** The blobs that both workers had get one more copy.

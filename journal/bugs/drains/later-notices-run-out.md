# Notices to most machines a few seconds apart ran out

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** Five of nine machines left, and three more got notice 5 s later. All blocks were on the ninth, but the three gave up.

**Cause.** A machine that had left drained counted as staying until it was forgotten. And its silence made the coordinator take itself for cut off, so that it settled for no fewer copies.

**Fix.** A machine that falls silent after notice counts as it did while it was leaving. It still owes copies, and counts towards the half that a document needs.

**Tests.** `Notice.EndsInTimeWhenAllMachinesButOneLeaveInTurns`, which draws the turns, and `tests/operating/test_later_notices.py`.

**Cost.** Of four machines that reboot with notice, the second may stop while the first is still away, and leave two copies, as if both had stopped together. Only a coordinator's memory knows who has left, so after its restart
such a notice still moves its data and then runs out. `OpenBug.ANoticeWaitsForNoMachineThatLeftBeforeTheCoordinatorsRestarted` shows that. A cure must store departures in the register.

**Closed.** The register now has each worker's notice. See `Notice.WaitsForNoMachineThatLeftBeforeTheCoordinatorsRestarted`.

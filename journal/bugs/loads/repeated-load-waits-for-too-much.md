# A repeated load failed beside a maintenance, or for another part's losses

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model). The fix that made a repeated load wait for all copies had caused both.

**How it showed.** With one holder off for maintenance, a repeated `dataset add` failed after two minutes. And when a dataset had lost blocks in several parts, the repair of
each part but the last failed.

**Cause.** It left the copies to the healer, which makes none during a maintenance, and it counted those of the whole dataset.

**Fix.** It counts only its own part's blocks and the document. During a maintenance it has the missing copies made at once, as a commit does.

**Tests.** `tests/faults/test_repeated_loads.py`.

**Cost.** A repeated load moves data that the maintenance would have left in place.

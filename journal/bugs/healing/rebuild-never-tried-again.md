# A failed rebuild was never tried again

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** An in-place file was away for a moment while a segment was lost. After it came back, the segment stayed lost
until somebody read it.

**Cause.** A refusal of the input was final for the healer. After other failures, its pause grew to a day.

**Fix.** No failure is final. The pause grows to 20 s, or to ten times what the last try took if that is more.

**Tests.** `Rebuilds.AreTriedAgainUntilAFileInPlaceIsBack`.

**Cost.** An epoch that is lost for good is tried, and logged, every 20 s until it is removed.

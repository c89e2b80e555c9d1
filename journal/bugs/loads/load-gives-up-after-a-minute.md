# A load gave up after 60 s without a coordinator

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A load whose input ended during an outage of 75 s failed, though the manual allows 105 s.

**Cause.** Its last steps had the patience of any request.

**Fix.** They are repeated for as long as a load may be silent.

**Test.** `Loading.ALoadWhoseInputEndsOutlastsAnOutageOfTheCoordinators`.

**Cost.** None.

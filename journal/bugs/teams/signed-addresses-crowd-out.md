# One team's signed addresses crowded out those of all others

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** One team paused 12,000 downloads of a manifest by its signed address. Another team, with nothing open, got
503 for its own.

**Cause.** The router counted all signed addresses as one team, since only their handler knew whose they were.

**Fix.** The router has an address checked before it takes a place, and counts it for the team of its token.

**Test.** `test_a_signed_address_counts_for_its_own_team`.

**Cost.** None.

# A run that was resumed with a new takedown lost its match

Severity: failure. Fixed in 0.5.0.

**Found by** reading the code (by a model).

**How it showed.** With one more line in `exclude`, a saved `match` was refused as another run's. The only way on was to
match the pattern anew.

**Cause.** The hash of a match covered the exclusions.

**Fix.** A match has a second hash, without them. The first stays, for saved matches.

**Test.** `test_a_resumed_run_may_exclude_more_and_keeps_its_match`.

**Cost.** None.

**A wrong guess** was that a loader's state would be passed over in silence. It is refused, since its epoch has another
manifest.

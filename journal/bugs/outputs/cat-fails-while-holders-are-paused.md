# `cat` failed while holders were only paused

Severity: failure. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** The holders of an epoch's document paused for 30 s while the coordinators restarted, and `cat` failed
with "stored anew".

**Cause.** The new healer took the document for lost after 15 s, and shuffled the epoch again with other cuts.

**Fix.** A document is given up only when its holders have been silent for 75 s.

**Test.** `Losses.AnEpochIsNotShuffledAgainWhileItsHoldersArePaused`.

**Cost.** An epoch whose document is really lost is unreadable for a minute longer.

# A late worker's runs were given up again and again

Severity: minor. Fixed in 0.4.0.

**Found by** a run on real machines, with a cached dataset and one slow link.

**How it showed.** The coordinator logged `runs_given_up` at nearly every review for 35 s, and all links slowed down.

**Cause.** A late worker's run moves if some holder of its blocks has a lower score. Scores fade with the real clock, so the only holder seemed
better than itself a microsecond later. The simulator's clock stands still within a step, and never showed it.

**Fix.** Only other holders count.

**Tests.** `RunPlacer.TheOnlyHolderOfABlockIsNoBetterThanItself`.

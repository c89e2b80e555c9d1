# A paused node gave up its drain on waking

Severity: loss. Fixed in 0.5.0.

**Found by** an independent tester (a model), in [the fix for workers behind a cut](stayers-behind-a-cut.md). No release had this rule.

**How it showed.** Holders with notice were cut off from the workers that stayed, while the hosts had been signalled for a restart, and were frozen for 35 s. On waking, 9 of 24 gave up
before the host had answered them again. With `--copies 1`, the dataset was lost in 3 of 5 runs.

**Cause.** A node counted its own pause as the silence of the others.

**Fix.** After a pause of over 7 s, a node takes nothing for a stop of the cluster until it has listened for 30 s again.

**Test.** `Stopping.ANodesOwnPauseIsNotTheSilenceOfOthers`.

**Cost.** Such a node stops up to 30 s later.

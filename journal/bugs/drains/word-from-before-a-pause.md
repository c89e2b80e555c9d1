# A paused host believed an old word that it was drained

Severity: loss. Fixed in 0.5.0.

**Found by** an independent tester (a model) on real processes, and by a developer (a model) in the simulator, in [the second look](drained-host-takes-data-again.md). No release had this rule.

**How it showed.** A drained host's `eshuf node` was paused for 18 s during its farewell. Its notice lapsed, and others drained onto its worker. It left within 0.1 s of waking, and the dataset was lost.

**Cause.** A coordinator's last word counted at any age, until a question had failed. The earlier test passed because its old word happened to say that others waited.

**Fix.** A word counts for 7 s from its question, which is less than a notice lasts. After that its coordinator counts as silent.

**Test.** `Stopping.WhatANodeHeardBeforeAPauseEndsNoDrain`.

**Cost.** A host that was paused for over 7 s stays 30 s longer.

# A load settled for the machines that answered

Severity: loss. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** With one of three machines paused, `dataset add` returned with two copies, and after ten minutes of
silence with as few as one. Losing those machines destroyed the dataset.

**Cause.** One function said how many copies to make, for healing and for confirming alike, and it counted only the
machines that were heard.

**Fix.** `Roster::CopiesOwed` counts every machine that is not drained. Loads, commits, drains and `all_copies` go by
it, and only healing aims for what is possible just now. A load says which workers it waits for, and fails after two
minutes.

**Test.** `Losses.ALoadWaitsForASilentMachineUntilThatIsDrained`. The simulator now requires all copies at each
confirmed part, where it had allowed for half of the machines.

**Cost.** A cluster with no machine to spare loads nothing while one is away, until it returns or is drained. The
simulator got an operator who drains lost machines.

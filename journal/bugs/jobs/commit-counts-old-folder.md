# A commit counted a worker that had come back with an old folder

Severity: loss. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A machine restarted with a snapshot from before a load. A job committed with one copy while its
dataset had two, and two losses destroyed the epoch.

**Cause.** The commit rule counted the live workers in the dataset's document, not what they held.

**Fix.** A coordinator asks each holder what it has, once for each document and each state of that worker: a restart,
damage or a silence ends a state.

**Test.** `Losses.WhatAWorkerIsOnlyListedForDoesNotCountAtACommit`.

**Cost.** The first job on a dataset at each coordinator sends one request to each of its holders.

**What failed.** An earlier fix doubted a worker for a minute after its restart. Healing can take longer, and a
coordinator that restarts with the worker never sees the restart.

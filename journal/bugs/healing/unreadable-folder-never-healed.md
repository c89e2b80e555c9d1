# An unreadable folder was never healed

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** One dataset's folder on one worker gave EIO. Its copies were never made again, and the worker freed
no other dataset's space.

**Cause.** The worker failed the whole question, so it counted as silent, and each answer about another dataset began
its grace anew. Its collector stopped at the first failure.

**Fix.** The worker answers that the folder is unreadable, takes no blob into it, and `health` names it. The collector
goes on past a failure.

**Test.** `Losses.TheCopiesInAnUnreadableFolderAreMadeAgain`.

**Cost.** None.

# 0.4.0 ran on folders that later code had used

Severity: loss. Fixed in 0.5.0.

**Found by** two independent testers (models).

**How it showed.** Its `cluster up` opened them. Once the workers' folders were at version 6, its `node` still ran etcd and a coordinator, whose janitor removed the only epoch of a forked run.

**Cause.** Only workers had a version that was raised.

**Fix.** `settings.json` goes to version 2, which the launcher of 0.4.0 refuses before it starts anything.

**Test.** `test_a_stored_cluster_opens_whole` checks both versions, and `test_a_later_versions_settings_are_refused` the refusal.

**Cost.** Going back needs the copied folders, as the manual always said.

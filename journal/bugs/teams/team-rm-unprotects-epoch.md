# Removing a team left another team's epoch without its source

Severity: loss. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** A cache's owner removed it and was removed. One lost disk then made another team's `--no-spare` epoch unreadable.

**Cause.** A removed dataset is read again under its team's roots, and `team rm` looked only for names and jobs.

**Fix.** `team rm` is refused while jobs use a cached or in-place dataset of a team that has roots, and names one.

**Tests.** `test_a_team_stays_while_the_epochs_of_others_rest_on_its_roots`.

**Cost.** Such a team stays until those jobs, or its roots, are removed.

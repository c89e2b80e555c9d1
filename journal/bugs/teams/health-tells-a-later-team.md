# `health` told a new team of a removed team's cache

Severity: leak. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** A team got the name of a removed one, and `health` showed it the name of a removed dataset and a path of its
source.

**Cause.** Another team's epoch kept the dataset, and `health` matched it to the caller by the team's name.

**Fix.** A team is told of a removed dataset only if it has a job of it. A team is removed only when it has no jobs and datasets.

**Tests.** `test_only_the_team_that_had_a_cache_is_told_that_its_source_is_gone`.

**Cost.** None.

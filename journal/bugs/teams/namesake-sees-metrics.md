# A new team saw the metrics of its removed namesake

Severity: leak. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** `/metrics` gave it the earlier team's counts of jobs and requests.

**Cause.** Counters went by name, and were never dropped.

**Fix.** Teams have ids, and their jobs carry them. A coordinator drops a name's counters when it sees another id.

**Test.** `test_a_later_team_gets_no_metrics_of_its_namesake`.

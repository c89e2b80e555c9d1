# A client that reported half of its bytes passed its quota

Severity: minor. Fixed in 0.6.0.

**Cause.** The workers' count was charged only if it was over twice the client's report, since faults may leave a block twice.

**Fix.** The larger of the two is charged.

**What an independent tester (a model) then found.**

- An honest load of 96 MB, with a quota of 100 MB, was charged 118 MB and refused after one of four workers had paused. Its copies had been made again, and both counted.
  What a worker holds when it comes back is no longer charged, as a restart had always had it. A client cannot cause an absence. Counting distinct blocks would be exact,
  but would send every block's name at every count. The few copies of abandoned calls still count, and so do all if a coordinator first meets the load after the worker's return.
- A cache's one copy was divided by three, and blocks that workers read themselves counted only with the least share that records can have. Both now count in full.

**Tests.** `test_a_load_that_reports_too_little_is_stopped_at_the_quota`, and the two after it.

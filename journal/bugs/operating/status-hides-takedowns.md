# `status` hid exclusions and an expiry, and `jobs` hid shared jobs

Severity: minor. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** Only `--json` told that an epoch had exclusions or would be removed. A team could read a job that was shared with it, but not find it.

**Cause.** The tables lacked those fields, and the listing had a rule of its own for who sees a job.

**Fix.** The table of sources has a column of exclusions, and `status` has the expiry and `--keep-last`. The listing asks the same rule as `status` does.

**Test.** `test_status_tells_of_exclusions_and_of_an_expiry`, `test_a_shared_job_is_listed_for_the_team_that_got_it`.

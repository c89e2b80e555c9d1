# The last checks of a trial got one try each

Severity: minor. Fixed in 0.6.0.

**Found by** a reviewer (a model), in the history of a passing run of `test_two_machines_lost_at_once[False]`.

**How it showed.** It never did. The suspicion was that the test's 300 to 560 s come near a limit of 600 s, but that time passes in a wait which has none.

**Cause.** With two of four machines lost, each load waits 135 s and is repeated. That used up the 200 s of patience which the teams have for their last jobs and reads.
So a job that took over a second, or a report of the healer that was not current, would have failed the test.

**Fix.** In that trial alone, the patience begins anew once the loads have given up.

**Cost.** The test is as long as before.

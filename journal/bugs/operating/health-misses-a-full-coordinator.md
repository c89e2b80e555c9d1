# `health` passed while another coordinator's disk was full

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** It passed about half of the time. The shipped alert needs every coordinator to say so, and could not fire.

**Cause.** Each looked only at its own shelf.

**Fix.** The answer to a probe says whether the shelf is full.

**Test.** `test_every_coordinator_tells_of_one_full_shelf`.

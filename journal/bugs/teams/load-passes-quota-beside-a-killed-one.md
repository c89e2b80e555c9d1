# A load passes the quota beside a higher part that was killed

Severity: minor. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** With a quota of 62 MB, part 1 was killed after 59 MB. Part 0, of 60 MB, was then confirmed.

**Cause.** A load's check leaves out higher parts and later uploads, so that two loads never refuse each other. It expects those to be refused at their next renewal, which a killed one never makes.

**Fix.** The write that records a part also ends the later loads that no longer fit, as their next renewal would have. Counting them instead would let two loads refuse each other.

**Tests.** `test_no_load_passes_the_quota_beside_a_killed_one` and `test_a_later_load_that_fits_outlasts_an_earlier_one`.

**Cost.** Such a killed load cannot be resumed.

**What failed.** All loads of a part were at first ended if its largest did not fit. A tester (a model) found that (`test_a_load_that_fits_outlasts_a_killed_one_of_its_part`).

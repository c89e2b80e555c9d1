# A holdout by content can pass its team's quota

**Found by** an independent audit (by a model) of the manual, and reproduced by a developer (a model).

**How it shows.** A team with a quota of 160 kB holds 100 kB of equal records. Half of them are expected to be held out, so the job is accepted. All
fall on one side, and the team then stores 200 kB.

**Cause.** The quota is checked when a job is accepted, and a mixture's size is known only when it commits.

**What was tried.** The write that commits a job checked the quota for whatever the job had beyond its estimate, and the job failed without room. That passed
the test, and was taken back: it breaks the promise that a started job commits, and not only for such input, since any mixture may miss its estimate by a little.

**Why it is open.** The other ways were only weighed. Charging the bound, which is the whole source, would refuse the ordinary validation set of a thousandth.
Waiting at the commit for room would keep the job's disk space and its place from other teams. The true size counts from the commit on.

**Test.** `test_a_holdout_of_equal_records_stays_within_the_quota` in `tests/open/test_open_caveats.py`, which is expected to fail.

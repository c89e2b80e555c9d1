# A holdout by content could pass its team's quota

**Found by** an independent audit (by a model) of the manual, and reproduced by a developer (a model).

**How it showed.** A team with a quota of 160 kB holds 100 kB of equal records. Half of them are expected to be held out, so the job is accepted. All
fall on one side, and the team then stored 200 kB. With a large repeat and a small holdout, the excess has no bound.

**Cause.** The quota was checked when a job was accepted, and a mixture's size is known only when it commits.

**Fix.** The write that commits a job checks the quota for whatever the job has beyond its estimate, under the same guard as any growth. Without
room, the job fails and says so.

**Not taken.** Charging the bound, which is the whole source, would refuse the ordinary validation set of a thousandth. Waiting at the commit for
room would keep the job's disk space and its place from other teams, for as long as its own team likes.

**Cost.** The promise that a started job commits gains an exception. Any mixture may miss its estimate by a little, and so fail if the quota had no more
room than that. A job that is larger than its estimate reads its team's record once more, and under a quota all its team's jobs.

**Test.** `test_a_holdout_of_equal_records_stays_within_the_quota` in `tests/cluster/test_mixed_jobs.py`.

# A holdout by content can pass its team's quota

Severity: minor. Fixed in 0.5.0.

**Found by** an independent audit (by a model) of the manual, and reproduced by a developer (a model).

**How it shows.** A team with a quota of 160 kB holds 100 kB of equal records. Half of them are expected to be held out, so the job is accepted. All
fall on one side, and the team then stores 200 kB.

**Cause.** The quota is checked when a job is accepted, and a mixture's size is known only when it commits.

**What was tried.** The write that commits a job checked the quota for whatever the job had beyond its estimate, and the job failed without room. That passed
the test, and was taken back: it breaks the promise that a started job commits, and not only for such input, since any mixture may miss its estimate by a little.

Charging the bound, which is the whole source, would refuse the ordinary validation set of a thousandth. Waiting at the commit would keep the job's disk space and its place from other teams.

**Fix.** The commit checks the quota as in that attempt. Without room, the job stands aside as one does whose input is away, so it holds nothing, says what it waits for, and runs again once there is room.

**Test.** `test_a_job_that_outgrows_its_estimate_waits_for_room`.

**Cost.** Such a job is shuffled twice. A team's mixture that exceeds its estimate reads the team's record at its commit, and under a quota also its usage.

**What failed.** A tester (a model) found that a run with `keep_last` then waited for room that only its own commit would free. The epochs that a commit replaces now count as room
(`test_a_commit_may_use_the_room_of_the_epoch_that_it_replaces`), so the team is above its quota until they are removed, usually within a second.

# A root that hung stopped the work under a team's other roots

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** The mount of a root that the team was not using hung. A job on a dataset under its sound root failed after
120 s, and an export there after 60 s.

**Cause.** Every check of a path resolved all of the team's roots. Resolving roots once, when they are granted, cured the
jobs. But the wording of a refusal still resolved each root, to name one that has become a link. So a 403 became a 503, and
work under a withdrawn root went on.

**Fix.** That remark passes over a root that does not answer. The check for withdrawn roots makes no remark, and so asks no
file system.

**Test.** `test_a_root_that_hangs_stops_nothing_under_another`.

**Cost.** The first refusal after a root has begun to hang takes 5 s.

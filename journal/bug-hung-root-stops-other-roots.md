# A root that hung stopped the work under a team's other roots

**Found by** an independent tester (a model).

**How it showed.** The mount of a root that the team was not using hung. A job on a dataset under its sound root failed after
120 s, and an export there after 60 s.

**Cause.** Every check of a path resolved all of the team's roots. Resolving roots once, when they are granted, cured the
jobs. But the wording of a refusal still resolved each root, so a 403 became a 503, and work under a withdrawn root went on.

**Fix.** A refusal is worded from the text of the path and the roots alone.

**Test.** `test_a_root_that_hangs_stops_nothing_under_another`.

**Cost.** A refusal no longer names a root that has become a link, unless the path was given through it.

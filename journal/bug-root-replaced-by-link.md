# A team that replaced its root by a link could read and write any file

**Found by** an independent tester (a model).

**How it showed.** A team owned the parent of its root, and replaced the root by a link to `/`. It then loaded another team's file
in place, and exported into another team's folder. The cluster's secret was as open.

**Cause.** Roots were stored as typed, and their links were resolved at every request.

**Fix.** A root is resolved once, when it is given, and compared as text from then on. Giving a team a root that it already has
changes nothing, so adding a second root does not resolve the first anew.

Roots that earlier releases stored are compared as text too. I considered resolving them once at the upgrade, but that would
make a link that a team had already planted permanent. One that has a link in it now admits nothing, and the refusal says so.

**Tests.** `test_a_root_stays_the_folder_that_was_granted`, and `Roots.NoLinkOrDotsLeadOut`.

**Cost.** After the upgrade, a root that was given through a link must be given again by its real path.

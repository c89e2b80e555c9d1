# A team that replaced its root by a link could read and write any file

Severity: leak. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A team owned the parent of its root, and replaced the root by a link to `/`. It then loaded another team's file
in place, and exported into another team's folder. The cluster's secret was as open.

**Cause.** Roots were stored as typed, and their links were resolved at every request.

**Fix.** A root is compared as text, and one with a link in it is refused when it is given. The refusal names the real path.

My first fix resolved a root when it was given. An independent tester (a model) broke that: an administrator who adds a second
root types the first again, and so granted wherever the team had pointed it meanwhile.

Roots that earlier releases stored are compared as text too. Resolving them all at the upgrade would make a link that a team had
already planted permanent, so [only some are](../operating/upgrade-voids-linked-root.md). The others admit nothing, and the refusal says so.

**Tests.** `test_a_root_stays_the_folder_that_was_granted`, and `Roots.NoLinkOrDotsLeadOut`.

**Cost.** Roots must be typed by their real paths. After the upgrade, in-place datasets under one of those others cannot be used
until the administrator has done that.

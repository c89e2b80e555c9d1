# A root with a link in it admitted nothing after the upgrade

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** Under 0.2.0 a team had the root `/scratch/vision`, where `/scratch` was a link. After the upgrade its
loads and jobs there were refused, while `health` passed.

**Cause.** Roots are now [compared as text](../teams/root-replaced-by-link.md) with paths whose links are resolved.

**Fix.** The first coordinator to see such a team stores its roots' real paths, writes an event, and marks the team, so that no later link
counts. It follows only links above the root's last name, and only if root or eshuf's own user owns each of them. It does nothing
after a restore, which may come long after the upgrade.

Nothing tells where a link led when the root was granted, which is why this was first left open. But a link that passes these checks was planted by
someone with root's rights on that file system while 0.2.0 ran, and 0.2.0 let such a team read the cluster's secret.

**Not taken.** Following trusted links at every request would have left the hole open for teams that work as root, as in containers.

**Test.** `test_a_root_of_0_2_0_with_a_link_in_it_still_admits_its_files` in `tests/operating/test_upgrade.py`. It writes the team's
record as 0.2.0 did.

**Cost.** A team's record gains a field that older releases ignore. The root as it was typed counts as withdrawn, so a backup from before the upgrade does not bring it back.

**Limits.** A root that is itself a link cannot be told from one that a team has replaced, so it still needs the administrator. So does one
that the first coordinator does not see.

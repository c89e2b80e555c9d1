# A root with a link in it admits nothing after the upgrade

**Found by** an independent tester (a model).

**How it shows.** Under 0.2.0 a team has the root `/scratch/vision`, where `/scratch` is a link. After the upgrade its
loads and jobs there are refused, while `health` passes. The refusal names the link.

**Cause.** Roots are now compared as text with paths whose links are resolved. [The entry on that
change](bug-root-replaced-by-link.md) says why old roots are not resolved at the upgrade.

**Fix.** None is safe. 0.2.0 stored only the text, so nothing tells where the link led when the root was granted, and a team
may have replaced it since. Trusting links that belong to root fails where teams work as root, as in containers, and a
coordinator need not have the mount at all. The refusal names the real path, and the upgrade's steps ask for it.

**Test.** `test_a_root_of_0_2_0_with_a_link_in_it_still_admits_its_files` in `tests/open/test_open_nodes.py`, which is
expected to fail. It writes the team's record as 0.2.0 did.

# Two sound etcd members elect no leader after a stop just after a promotion

**Found by** a developer, while fixing another bug.

**How it shows.** A member rejoins with an empty disk, and the cluster stops within about a second of its promotion,
with no write since. If another member's file is then damaged, the two sound ones elect no leader. With a write and a
pause of 2 s before the stop, they do.

**Cause.** A guess, not confirmed: the promoted member's log lacks the commit of its promotion, so it still refuses to
vote.

**Fix.** None yet: it is open.

**Test.** `test_two_sound_members_elect_a_leader_just_after_a_promotion` in `tests/open/test_open_nodes.py`, which is
expected to fail. It depends on a race, so it may pass.

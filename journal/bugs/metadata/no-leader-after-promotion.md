# Two sound etcd members elect no leader after a stop just after a promotion

Severity: failure. Fixed in 0.3.0.

**Found by** a developer (a model), while fixing another bug.

**How it shows.** A member rejoins with an empty disk, and the cluster stops within about a second of its promotion,
with no write since. If another member's file is then damaged, the two sound ones elect no leader. With a write and a
pause of 2 s before the stop, they do.

**Cause.** etcd writes down that an entry is committed only along with the next entry. After the restart the members had the
promotion in their logs, but did not know it to be committed, and so still counted on the two old voters.

**Fix.** A promotion is followed by a request that adds an entry and changes nothing, and so is the end of `cluster up`.
Until a member has been promoted, losing one of the other two still stops etcd, and needs `vote-empty`.

**Test.** `test_two_sound_members_elect_a_leader_just_after_a_promotion` in `tests/cluster/test_restarts.py`.

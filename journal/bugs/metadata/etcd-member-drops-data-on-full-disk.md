# A restarted etcd member dropped its data although there was no room for the copy

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model), as a lead from a recorded run.

**How it showed.** Another program kept a metadata host's disk full. The host restarted, dropped its data to rejoin, and the program took
that room too. When a second member then lost its disk, the cluster had no quorum until an operator ran `vote-empty`, even after there
was room again. No write was lost. If the second member only restarted, the cluster recovered.

**Cause.** A member took for granted that its old files make room for the new ones.

**Fix.** With less than 32 MB free it deletes only the empty file that etcd keeps ready for its log. It rejoins if that room stays, and
otherwise keeps its data and its place among the voters, and says what it waits for. After the second fault the cluster now recovers
unaided, at the latest once there is room.

**Ways not taken.** Adding the size of its own files to the free space would have passed the very case that was seen. Starting from its own
disk beside a quorum is unsafe, since that disk may have been rolled back.

**Test.** `test_an_etcd_member_keeps_its_data_while_deleting_makes_no_room` in `tests/operating/test_metadata_disks.py`. The other test
there passed before too, and guards the full disk on which rejoining works.

**Cost.** If the disk filled up while the member was stopped, or etcd had used up its spare file, the member now waits for room, where
dropping its data might have made enough.

**Limits.** A disk that fills only after the member has looked still leaves it without data until there is room.
If a second member loses its disk meanwhile, there is no quorum. Closing that gap takes keeping the old files until the copy is whole,
which a full disk does not allow. `test_an_etcd_member_keeps_its_data_if_its_disk_fills_as_it_rejoins` is expected to fail.

**A second look found no cure to take.** The old files would not help. A rejoin begins by removing the member, so until its promotion the cluster has two voters,
whatever the disk holds, and the test takes one of them away in that time. These designs were worked through, and none was built:

- *Reserving the room.* etcd makes its own log files, so the room must be let go before it starts.
- *Letting the empty one of two voters vote by itself.* The survivor provably has every write, if it lists the learner without client URLs. But an empty disk must catch up before it votes.
- *`--force-new-cluster` on the survivor.* It drops the entries that the survivor holds without knowing that they were committed.
- *Keeping the old voter until the copy is whole.* This would do, but needs room for two copies on the very disks that lack it, a second peer address, and a promotion that first removes the old id.

A third look, also without code, found that the last design has a gap too: four voters would need both copies to run, so it must pass through two. With `vote-empty` on the host that lost its disk, the test's cluster came back with its team, in one run of one.

A fourth attempt built the second design. An empty member voted unasked if the survivors were half of the voters, had served since their start, and all other members were seen to be without a vote.
The test passed, in one run of one. It was taken back for the reason given above: a member with an empty disk would vote before it had caught up. The history has the code.
No write is at stake in this bug. A member drops its data only after both others have committed its removal, and every later write needs both, so the survivor has all, and `vote-empty` loses none.

# The test of the room for rebuilds relied on chance

Severity: minor. Fixed in 0.5.0.

**Found by** a developer (a model): `test_healing_leaves_room_to_rebuild_lost_segments` failed in 3 of 10 runs on busy cores.

**How it showed.** The last spare fitted nowhere, or a rebuild found no room, or the healer had no room for any repair that the test could wait for.

**Cause.** The test asked for more than the manual promises. Its disks had 20 MB where the manual asks for 640, "or a rebuild may have to wait for space".
Beside its blocks, a disk had room for three segments of 3.7 MB, and eight disks had to take 24. So the last free place could be on the disk with the first copy.
After the losses, second copies of blocks may take all but the reserve, which was 1 MB. [Gathering room](../healing/lost-segment-fits-nowhere.md) makes up for that mostly, but not always.

**Wrong guess.** [The room for lost racks](../healing/lost-racks-leave-no-room-to-rebuild.md) was suspected. With a limit of 45 s for each step, 3 of 50 runs failed with that change,
and 1 of 50 without it. Side by side it was 0 and 1 of 20. Its code does nothing unless an epoch has no spares, and this test has none.

**Fix.** The test has five disks of the least advised size, and more data, so that healing still fills those that are left. It also checks that a segment
loses both copies, and that the datasets' copies do run out of room. It passed 30 of 30 runs, six at a time on three cores.
With a healer that leaves only the reserve free, it failed 6 of 6, and the old test 3 of 6.
The simulator's tests still cover the gathering of room and [the seats of full workers](../jobs/full-workers-keep-their-seats.md).

**Cost.** The test takes up to 1.7 GB of memory for its disks.

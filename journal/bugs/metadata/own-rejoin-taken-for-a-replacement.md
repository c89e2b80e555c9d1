# A host took its own rejoining for a replacement

Severity: minor. Fixed in 0.6.0.

**How it showed.** `test_vote_empty_works_beside_a_learner` failed once on an overloaded machine. A host logged `node_replaced` and stopped its processes in the middle of its member's rejoining.
Its disk was then empty, and it waited for the other coordinators, which that test keeps paused.

**Cause.** When no other coordinator answers, a host compares its disk's member id with etcd's list. A member that rejoins is listed under its new id before the old data is dropped.

**Fix.** A member that has never run does not count as another disk. No test forces the race.

**Checked by** an independent tester (a model), who paused all coordinators and froze a rejoining member between those two steps. The older program stopped the node in 3 of 3 runs, and the fixed one in 0 of 6.

**Cost.** While the other coordinators are silent, a host that really was replaced runs its coordinator and worker until its replacement's etcd has first run. Its member does not take the place meanwhile.
In two trials with a frozen replacement, it stopped 2 and 3 s after the thaw.

# A full cluster does not fill a machine again that returns from a drain

Severity: failure. Open.

**Found by** an independent tester (a model), in 5 of 8 runs.

**How it shows.** Four equal machines are full of epochs, some of an in-place dataset, and `health` passes. One restarts under `--drain-on-term`, or is drained and undrained.
Nothing is added, yet `health` says that 1 to 40 MB are lacking, for as long as it was watched (30 to 70 s). That machine has 220 to 260 MB free, and the others 90 MB.
In the three runs that went on to two losses, all epochs could still be read. By the code, `/readyz` fails too, which would stop a rollout at its first node.

**Cause,** from reading only. The drain moves second copies to the other three machines, which raises the bytes that a loss must rescue. `Balance::Place` asks for room without naming the blob,
so it gets `CopyLimits::ForOthers`, which is 0 once a loss lacks its margin. That refuses the very moves that would make the room.

**Not tried, for lack of time.** While room is lacking, a segment's move to a worker far below its share could pass that limit. A loss that takes the giver then needs as much less as the receiver has less free.
It must not take the room for a loss that spares the receiver and another holder, and not the giver.

**Test.** `test_health_returns_after_a_drain_of_a_full_cluster_is_taken_back` is expected to fail. The bug shows by chance, so it is not strict.

# A load takes the room that is kept in an absent rack

Severity: loss. Open.

**Found by** an independent tester (a model), in 2 of 2 runs.

**How it shows.** Racks of two, two and one machines are filled until a job waits, and a load waits for the small rack's kept room. That rack is off for 6 s, and returns with its disk.
Meanwhile the load puts all copies into the other racks, and is confirmed. The healer then moves 137 blocks to the small rack, and `health` says that 42 MB are lacking.
After the loss of the two large racks, `cat` fails because the disks are too full. If the rack is away for only 1 s, the load goes on waiting.

**Cause.** The placer waits only for a rack that is offered and answers. `BytesToKeepFree` charges a worker only for the losses that spare it, although each block that the large racks take is owed to the small one.
The healer's move to a rack that lacks a block passes every limit, since rebuilds need that block.

**Not tried, for lack of time.** While a promised loss leaves one rack with no room beyond what it keeps, every worker could keep all its free bytes from loads. That stops only a load that already waits.
One that begins with some room left must also be charged to the absent rack as it goes.

**Test.** `test_a_restart_of_a_rack_lets_no_waiting_load_take_its_room` is expected to fail. It depends on timing, so it is not strict.

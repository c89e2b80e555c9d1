# A load is confirmed with no copy in a rack whose room is kept

Severity: loss. Open.

**Found by** an independent tester (a model), who saw it once. It then showed in 4 of 4 runs.

**How it shows.** Five machines with disks of 320 MB are in racks of two, two and one. Epochs are made until one waits for room. A load of 20 MB then exits 0,
with 3 to 7 blocks that have no copy in the smallest rack, although about 200 MB are free there. If the other two racks are lost at once, those blocks are gone.
In one run the healer had spread them 8 s later. Without the epochs, every block has a copy in each rack.

**Cause,** from reading. The lone machine keeps most of its free space for rebuilds, and `RequireRoom` refuses blocks that would take it. The load treats that like a full rack, for which two copies may share another.

**Test.** `test_a_confirmed_load_has_a_copy_in_the_smallest_rack` is expected to fail.

# Under Accelerate, persistent loader workers pile up

**Found by** an independent tester (a model).

**How it showed.** Each epoch left its loader's workers alive.

**Cause.** They end with their loader, and the Accelerator keeps every prepared loader.

**Still open.** No fix has been tried. Leave `persistent_workers` off.

**Test.** `test_persistent_workers_do_not_pile_up_under_accelerate`, expected to fail.

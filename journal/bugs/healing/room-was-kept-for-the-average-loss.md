# Room was kept for the average loss of equal disks and racks

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** On disks of 320 and 480 MB, or racks of 3, 2 and 1 machines, epochs could not be read after two losses. Two tests failed now and then for the same reason.

**Cause.** Admission summed the room of all disks, and took racks to be equal. The worst pair of machines held 1.4 to 1.6 times the average.

**Fix.** Each promised loss is judged by its own survivors. See [the account of room](../../room-for-rebuilds.md).

**Test.** `Headroom.*` compares generated fleets with trying every loss. `RebuildRoom.IsKeptOnUnequalDisksAndRacksAndForOneLossAfterAnother` fills simulated ones.

**Cost.** Unequal clusters hold less. Two simulator tests of full disks needed a tenth and a seventh more, since their survivors could not have held their epochs and any runs.

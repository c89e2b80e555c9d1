# A rack that was full for a moment never got its copies

Severity: failure. Fixed in 0.4.0.

**Found by** the simulator, in one of about 30,000 seeds.

**How it showed.** A job committed while both disks of a rack were full for a second. Its document stayed in two of three racks.

**Cause.** The healer looked at the epoch while that rack had no room, and was to look again when the racks' room changed. But it sought that change
between its own rounds, 5 s apart, and both rounds saw room.

**Fix.** Each look notes the racks that it saw full, and is repeated once one of those has room.

**Test.** `Racks.OneThatWasFullForAMomentGetsItsCopies`.

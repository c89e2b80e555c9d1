# While most workers stalled for long, no job committed

**Found by** the simulator; see [overload](../overload.md).

**How it showed.** Six workers ran for up to 2 s between stalls of 25 to 30 s. A job was started over 500 times in 9,000 s, and did not
commit. With stalls of 8 s it did commit by now, but with three coordinators it changed hands 66 times.

**Causes.** A silence of over 12 s never added to the slack, and the slack faded faster than the next such stall ended. A worker counted as
unreachable after a fixed 5 s. Coordinators compared how many workers each heard at that instant, and a job was planned for those few.

**Fix.** A silence of up to 60 s counts if it follows another long one soon, and is remembered for longer the longer it was. The test of
reach has the slack too. Workers that only stall count for a coordinator's fitness, and get tasks while they are the majority. A job's status
no longer waits for them to show their copies, which outlasted the client's patience.

**Test.** `Overload.AJobCommitsThroughStallsOfUpToHalfAMinute`.

**Cost.** After over a quarter of the machines have twice been silent for up to a minute, jobs take three times that long to give up one that
then dies. While workers stall, a status may say that copies are missing which exist. Stalls of over a minute still count as absences.

# A slow sole holder never leads to a rebuild (open)

**Found by** the simulator, see [rare-seeds.md](../rare-seeds.md).

**How it shows.** An epoch without spares is read at the pace of a slow machine. The records are right, and the read ends.

**Cause.** A segment is rebuilt when it seems lost, and one whose holder answers does not.

**Why it is open.** No fix was tried. A reader cannot tell a slow holder from a cluster that is overloaded, where rebuilds
would add to the load. That takes a comparison between machines, which the reads do not have.

**Test.** `OpenBug.TheSegmentsOfASlowSoleHolderAreRebuilt` in `sim/reading_test.cc` is strictly expected to fail.

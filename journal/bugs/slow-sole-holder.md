# A slow sole holder never leads to a rebuild (open)

**Found by** the simulator, see [rare-seeds.md](../rare-seeds.md).

**How it shows.** An epoch without spares is read at the pace of a slow machine. The records are right, and the read ends.

**Cause.** A segment is rebuilt when it seems lost, and one whose holder answers does not.

Seed 2611 at `032125e` is this bug: its last 65 requests all went to the slow machine, at 0.7 s each. The job had left its only copy there
because the other disks were full.

**Why it is open.** No one observer can tell a slow holder from a busy one. All ranks of a trainer read the same segment at about the same time, so
a coordinator's probe would find each holder slow in its turn, and rebuild the whole epoch. A reader that compares a holder with those before it
would blame whichever it reads when a large job starts. A cure needs both to agree, in every kind of reader, and has not been tried.

**Test.** `OpenBug.TheSegmentsOfASlowSoleHolderAreRebuilt` in `sim/reading_test.cc` is strictly expected to fail.

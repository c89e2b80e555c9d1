# A commit counted copies on silent machines

Severity: loss. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** With two machines silent that shared no blob, a job committed with one copy, and two more losses
destroyed it. With one silent, the epoch survived one loss too few.

**Cause.** A silent machine was taken to be restarting for a minute, and that was judged blob by blob. The third copy of
an epoch was also left out after any failure, not only for lack of room.

**Fix.** No copy on a silent machine counts while there are machines enough without it. The job gives its datasets their
missing copies, or its epoch three, whichever moves fewer bytes. With too few machines it commits only if the epoch
still survives any two losses, and otherwise waits.

**Test.** `Losses.NoCopyOnOneSilentMachineCountsAtACommit`, `NoCopyOnTwoSilentMachinesCountsAtACommit` and
`AJobWaitsForAMachineThatItsCopiesNeed`. The simulator requires all copies at each commit.

**Cost.** The first job to commit beside a silent machine copies that machine's share of its datasets, even if it is
only restarting.

**What failed.** I first had the epoch always make three copies. A simulated job of under a minute then took 291 s
beside one lost machine, for a dataset of a hundredth of its size.

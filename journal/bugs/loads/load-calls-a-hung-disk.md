# A load kept calling a worker whose disk was known to hang

Severity: failure. Fixed in 0.3.0.

**Found by** the simulator: seed 87842 at `c16b6b4`.

**How it showed.** "No end to adding set1, long after the last fault". One machine's disk hung for good, and a partition had just ended.

**Cause.** A log of every call showed one block wait 40 s for that machine, and later ones 5 s each. Its workers had reported the
stall long before, but every grant still offered them. The client gives a call up early only if it is much slower than the others, and
calls that had waited out the partition had set that measure.

**Fix.** A grant leaves out workers whose disks fail or stall, if the others are on enough machines for all copies. A client already
gives up a call to a worker that is no longer offered. Otherwise they stay, since a disk that stalls may only be slow.

**Test.** `Loading.NoBlockGoesToADiskThatIsKnownToHang`. The seed passes too.

**Cost.** If a disk stalls during a load, the copies that the load had put there are made again elsewhere.

# A write could be confirmed by an etcd of its own

Severity: loss. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** It was found by reading. A host that is started with only its own name in `--coordinators` runs a
cluster of one at an address that the others list, and a write could go there alone.

**Cause.** Only transactions with conditions were confirmed by a majority.

**Fix.** Every transaction has a receipt.

**Test.** `NorIsOneWithoutConditions` in `meta_store_test.cc`.

**Cost.** One more read for each such write. While etcd is out of space it now refuses plain deletions too.

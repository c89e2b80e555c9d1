# The healer named every block that a large load had sent

Severity: failure. Fixed in 0.4.0.

**Found by** reading, while sizing a coordinator for a petabyte. It was not seen to happen.

**Cause.** Until its part is sealed, a block is a stray. Once one part was sealed, the healer surveyed the upload in order to delete, and fetched the name of each
stray, though it deletes none while a load runs. With thousands of parts under way that is 90 million copies, and over 10 GB.

**Fix.** No stray is named while a load runs, and otherwise about 150,000 in a pass. A pass that has not named them all deletes no document, since that
may be all that speaks for the others. The same now holds if a worker fails to name its strays.

**Tests.** `full_job --gb-each 150 --upkeep` leaves more strays than one pass takes, and waits until all are gone. CI runs it at a size that takes one pass.

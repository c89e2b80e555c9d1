# The healer deleted good copies in favour of damaged ones

Severity: loss. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A machine returned with a damaged page in each block. The healer listed its copies again and deleted
those that it had just made.

**Cause.** A survey reads only the end of each blob, and a worker that returns is given back what it had.

**Fix.** A copy that is unlisted, or on a worker that has restarted, is read whole and mended before it displaces
another.

**Test.** `Losses.NoGoodCopyIsDeletedInFavourOfADamagedOne`.

**Cost.** A worker that returns after healing reads its data once.

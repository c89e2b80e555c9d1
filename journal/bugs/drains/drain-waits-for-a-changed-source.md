# A drain never ended while a cache could not be read again

Severity: failure. Fixed in 0.4.0.

**Found by** a tester (a model), in the drill with `--cache` on 200 workers. Three of 16 machines with notice gave up after 120 s, though nothing was being copied.

**How it showed.** A cache had lost blocks, and its source had changed or was away. The drain of any live worker with a block of it then waited "for its data to be copied", which had long been done.

**Cause.** When a look at a holding fails, a drain takes every worker with one of its blobs to be needed, since the list may be unknown. A look also failed when only its
last step did, which reads the source. And the drained worker kept its surplus copies, as such a look never gets to deleting them.

**Fix.** A look that has failed only in reading the source has surveyed everything and changed nothing, so the drain goes by what it found.

**Test.** `test_a_cache_that_cannot_be_read_again_holds_up_no_drain`.

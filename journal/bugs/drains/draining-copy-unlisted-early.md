# A draining worker's copy left the list before it was replaced

Severity: loss. Fixed in 0.3.0.

**Found by** the simulator, in 2 of 20,000 seeds.

**How it showed.** One of four machines was drained while another rebooted. A job committed on the strength of three
copies of each block, while the dataset's newest document listed only two of some.

**Cause.** The healer struck a draining worker from a block's holders once all machines that could take a copy just then
had one. The file stayed, but only a search of all workers would have found it.

**Fix.** Such a copy stays listed until the block has all the copies that it is owed.

**Test.** `Losses.ADrainingWorkersCopyStaysListedUntilItIsReplaced`.

**Cost.** None.

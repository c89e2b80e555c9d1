# Listing very many blobs of one dataset aborted a worker

Severity: failure. Fixed in 0.3.0.

**Found by** an independent audit (by a model), by reading.

**How it showed.** With 100,000 blobs of one dataset, which is 66 GB in its blocks, a worker of 32 MB aborted when the
healer asked what it held, and the healer never got an answer.

**Cause.** The worker held all the names, and the whole answer, on its heap.

**Fix.** It walks the folder name by name, and answers in pages of about 256 blobs. A coordinator of an earlier release
does not ask for pages, and gets one message as before.

**Test.** `test_a_worker_lists_more_blobs_than_it_can_hold_names`.

**The same mistake elsewhere.** The scrubber held all the names of one dataset's blobs too. It now walks the folder twice,
from a random place to the end and then up to that place, and the call that returned all names is gone. The test is
`Losses.TheScrubberMeetsEachBlobOnceAndTakesNamesOneByOne`. In one run of each with 200,000 blobs, a worker of
32 MB peaked at 30.6 MB before, and at 16.9 MB after.

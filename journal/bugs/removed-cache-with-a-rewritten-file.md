# A removed cache's epoch is lost if its file is written again with the same bytes (open)

**Found by** an independent tester (a model).

**How it shows.** A cache with an epoch is removed, its file gets a new time, and the workers lose their disks. `cat` says that the file has changed.
Repeating the load makes a new dataset, and mends nothing. A job with the same seed on that dataset makes the same epoch.

**Cause.** Another time counts as proof of another file, although every block is checked against its digests anyway. Only a repeated load records a new time, and none can name a removed cache.

**Not fixed,** and no fix has been tried. Reading again could try any file of the same size.

**Test.** `test_the_same_bytes_at_the_same_path_bring_an_epoch_back` is expected to fail.

# A removed cache's epoch was lost if its file was written again with the same bytes

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** A cache with an epoch is removed, its file gets a new time, and the workers lose their disks. `cat` says that the file has changed.
Repeating the load makes a new dataset, and mends nothing. A job with the same seed on that dataset makes the same epoch.

**Cause.** Another time counts as proof of another file, although every block is checked against its digests anyway. Only a repeated load records a new time, and none can name a removed cache.

**Fix.** When reading again fails, a worker takes the present time or ETag of each file that has kept its size, and reads once more. The digests then judge the records.
Files in place had the same fault, which the seeded property found as soon as it gave files other times. They are now judged by their records too, which costs one more `stat` for each file of a block.

**Tests.** `test_the_same_bytes_at_the_old_path_bring_an_epoch_back`, `test_an_object_with_the_same_bytes_and_another_etag_is_read_again` and `test_every_epoch_outlives_all_workers`.

**Cost.** A file with other bytes of the same size is read by three workers before it counts as lost. `health` reads no file, so it still names one with another time.

**What failed.** With a changed Megatron index, the error at first named only the file of tokens. Asking for each version before the first read would have doubled the requests for small objects.

At first a file in place with another time was judged by its CRCs alone. A review (by a model) pointed out that records which end in their own CRC all have the same one
(`test_other_records_with_the_same_crc_are_refused`). The commit still refused the job that was tried, but named no file. Its records are now hashed too. Blocks of 0.2.0 and earlier have no such hash, so their files must keep their times.

A tester (a model) found that only the former place was tried if a turned link also led to a file of that size. Now both are. It also found that a file in place passes if only its CSV header has changed.
That stays, since the epoch has the very records and header that were loaded.

**Open.** No load can record a removed cache's new times, so `health` fails until its epochs are removed. To pass unread files would hide real changes, and reading them all is a scrubber's work.
`tests/open/test_open_removed_cache.py` is expected to fail.
A later reading of `SourceWatch` found no small fix, and none was tried: the watch would have to learn that all of a file's blocks have matched under its new time.

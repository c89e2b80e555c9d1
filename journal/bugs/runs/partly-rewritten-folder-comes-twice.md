# The unchanged files of a rewritten folder came twice

Severity: wrong answer. Fixed in 0.6.0.

**Found by** a review (by a model) of the manual's caveats.

**How it showed.** A folder of small files was written again, with some files changed, and loaded as a second dataset. A job on both had the other files' records twice.

**Cause.** Small files share a block. If that block differed and the files had new times, all of them counted as changed.

**Fix.** Two files with one path and count are different only if the digests of blocks that hold nothing else show it. Otherwise the job is refused, and the refusal names `--several-sets`.
A digest for each file would decide every case, but not for the datasets that exist.

**Test.** `test_the_unchanged_files_of_a_folder_that_was_written_again_do_not_come_twice`.

**Cost.** Datasets from one temporary folder, whose small files have equal names and counts but other records, need that flag.

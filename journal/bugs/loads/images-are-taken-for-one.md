# Two images with other records were taken for one

Severity: wrong answer. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** The workers had an older read-only image at the input's path. `shuffle --cluster` wrote 2,000 of their records in place of its own.

**Cause.** Where the change time equalled the modification time, [a unit's stamp](size-and-time-stand-for-content.md) took the first 4 KiB of its first file for proof.

**Fix.** There is no sample any more. A change time counts, always with the inode, only if the file system keeps it. One in whole seconds does not, except on Lustre. Nor does a copy of the
modification time under FUSE or EROFS. Such a file's stamp equals no other, so the client compares the digests of all records, and a resumed load reads the file again.
A repeated `shuffle --cluster` had trusted such a time too, and finished its folder from the earlier image. It now compares the records, as it does for a pipe.

| option | why not |
|---|---|
| A sample of each file | It misses a change in the middle, which the test has. |
| Distrust every change time that equals the modification time | Each newly written file has that, so most loads would be as slow as one machine. |
| Distrust read-only mounts | Shared data is often mounted so, and has real change times. |

**Tests.** `test_images_with_other_records_are_not_taken_for_one` and `test_a_stopped_shuffle_goes_on_only_with_its_own_image`. The branches for Lustre, FUSE and EROFS follow from those systems' documents, and have no test.

**Cost.** On images and mounted buckets, the client reads the whole input too, and a stopped load begins again. Elsewhere a `statfs` replaces the read of 4 KiB.

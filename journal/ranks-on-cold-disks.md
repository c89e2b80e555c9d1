# Ranks on real links and cold disks

On 20 machines of the deep bed, 40 ranks of 256 records read a text epoch in 75 s with 0.3.0, and in 208 s with woven segments. Those ranks do not wait for each other. There were four causes.

1. **A worker held neighbouring segments.** They are now dealt in a circle.
2. **Ranks kept within one stretch of a holder's cache,** which is 9 MB on such a worker, so all of them waited for two or three holders. Only runs under 32 KiB now do that, where it was 128. With these two changes the read took 114 s.
3. **A hash chose each segment's holder.** Segments had grown to 62 MB, so the ranks read only 30 at once, and by chance some worker had four of those.
4. **The kernel read ahead** by up to 8 MB, also for a rank that had fallen behind the page cache.

## Which holder

A fluid model of 20 links with fair shares gave these times, as multiples of what the links allow, for two seeds.

| choice | time | |
|---|---|---|
| by a hash, alike for all ranks | 1.73 to 1.95 | |
| each rank at random, as in 0.3.0 | 1.36 to 1.43 | Both copies are read from disk |
| **the holder that has had no turn for longest** | 1.33 to 1.35 | With a third more read ahead, 1.22 to 1.23 |
| the holder with the shortest modelled queue | 1.35 to 1.40 | |
| the worker that made the segment | 1.23 to 1.25 | The document does not say which that is |

The coordinator works the turns out once for each epoch, and lists that holder first.

## Reading ahead

These are counts on one worker with cold, woven segments of text, for 40 ranks of 256.

| | with the kernel's read-ahead | without |
|---|---|---|
| one rank alone: bytes from the disk for each stored byte that it needs | 16 | 6.5 |
| all ranks together: requests to the disk for each MB | 27 | 78 |

Trainers keep in step, so we first kept the read-ahead. That was wrong. On 60 machines, 120 free ranks drifted apart within 30 s, and disks then read 68 MB/s for 3 that were sent.
Turning it off on those machines took that to 1.7 times at once. It is now off for a rank that takes less than an eighth of the records. Where ranks are in step, the cache's extents take its place.

Eight ranks keep it, since without it they made 215 requests for each MB of random lines. Letting reads of 16 KiB bypass the cache changed nothing on that small worker.
A lone rank still reads 3.3 times its bytes of random lines: a run touches a page or two of every strand.

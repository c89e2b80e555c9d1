*This is of the first woven segments, which were taken out before the release of 0.3.0. See [weaving](weaving.md) for the later ones.*

# Reading a woven segment

On eight machines with cold disks, reading back a text epoch that was made in waves took 17.7 s and 18.8 CPU-seconds a GB.
`b608555` took 13.8 s and 13.9. The runs below are on one busy machine of 32 cores with a virtual disk. They have four workers
of 2560 MB, one copy, prose of 322 bytes a record, and segments of 25 MB in 21 parts. Before each, the segments were dropped from
the page cache. Counts decide, since CPU-seconds varied by half with the machine's load. All figures are for a GB of records.

## `cat`: the disk got five times as many requests

We suspected the merge, its CRCs, and pages that are read twice. But the disk gave only 2% more bytes than for a plain segment, and the
merge was a tenth of the workers' profile. The kernel's work for each request was the rest. A step of `cat` fetched 300 kB of
stored records, the holder read that frame by frame, and each frame took a few pages from every strand.

| four `cat`s at a time | requests to the disk | calls of `read` | workers' CPU-seconds |
|---|---|---|---|
| woven, as first built | 42,000 | 317,000 | 3.5 |
| the holder announces a whole request to the kernel, as one range of each strand (`267fddf`) | 32,000 | 259,000 | 3.2 |
| and lanes of compressed records are four times as large (`b39614d`) | 10,000 | 164,000 | 2.4 |
| at `67fe909`, three runs at a lower load | 8,900 to 9,300 | 160,000 | 1.6 to 1.7 |
| `b608555`, in turn with those | 7,600 to 7,800 | 43,000 | 1.8 to 1.9 |

With the client, the last two rows take 5.1 to 5.5 and 5.3 to 5.6. The least is one request for each strand and step, which is 8,000.

Giving `cat` a large lane for each of 32 cores cost 0.45 in clearing pages, so only `get` has them. Two options were only argued.
A holder could read ahead in each strand, but a reader takes turns between two holders, so the disks would give half as much again.
Readers could prefer the spare, which is not woven, but they would then have one link to choose from in place of two.

## Python: small reads

A rank reads a few records and skips those of the others. Its worker cached pages of 16 KiB, and to unweave one it parsed a stretch and
read a page of every strand. Now it reads just the records. The reader keeps the last stretch and some pages of each strand, and reads
further in a strand when reads follow closely.

| workers' CPU-seconds; ranks × batch | 1 × 256 | 8 × 256 | 8 × 32 | 256 × 8 |
|---|---|---|---|---|
| as first built | 6.8 | 9.0 | 26 | 93 |
| `267fddf`, at the same high load | 6.2 | 8.2 | 10 | 43 |
| before `a79a675`, at a lower load | 5.2 | 7.4 | 9.6 | 44 |
| `a79a675`, which allocates a strand's pages once; three runs | 4.2 to 4.7 | 5.9 to 6.2 | 7.7 to 7.9 | 34 |
| `b608555`, in turn with those | 3.4 to 3.8 | 3.7 to 3.8 | 5.1 to 5.2 | 16 |

A worker has one heap, and before `a79a675` its threads spent three tenths of their time in waiting for it and waking each other.

**This is still dearer than `b608555`.** About 0.8 of each figure is [zstd's stable interface](cost-of-compression.md). The rest is the layout:
eight neighbouring records lie in seven pages and need a stretch, where a plain segment has them in one page. A spare does not have that cost. One
position took 13 ms from a cold disk against 14, with 8 requests against 5.

*The commits 267fddf, b39614d, 67fe909 and a79a675 are not in the history. They were joined into 1b4e970, which has the code that was kept.*

# Reading only the wanted records

## The problem

A lost or split task cost a whole scan of the input, since a run held all places. Losing one of 800 machines at the end of a job would cost 1.46 times
the job by formula, and 1.01 if only its records were read. Rebuilds and small samples had a way to skip records, but it kept room for whole blocks,
made five calls for each record, and read everything once records were under 16 KiB apart.

## What was built

A run has marks only for its places. A record's key follows from its number, so a task first chooses, then reads the block's table of sizes up to its
last choice, and then the pages of the chosen records. It holds only those. A block without a choice is never opened.

| question | choice, and why |
|---|---|
| check the bytes, or leave that to the commit | Each page that is used is checked. The commit's digest would also find damage, but could only fail the job, where a check turns to another copy. A disk reads whole pages anyway. |
| finding a key's place | A table of 32,768 bits on the key's top bits, and a binary search for what passes it. A bit for each cell would take 512 KiB in the largest jobs. |
| a mixture's witness | It reads all of a block, so only runs whose blocks lack a report have one. |
| files left in place | Rows of one size are picked if they lie far apart. Other formats are read whole, since nothing says where a record begins. |
| the least memory | One block, since nothing says how long its longest record is. |

## The result

`build/eshuf-bench-picking FOLDER` makes runs of 16 blocks of 32 MiB from the page cache. Figures are for a GB of blocks. This is one run on a machine with
over three runnable threads for each core, so the counts hold and the CPU-seconds are high. The first column is what any repeated wave cost before.

| places | all | 1/2 | 1/8 | 1/60 | 1/800 |
|---|---|---|---|---|---|
| **100 B:** GB read | 1.04 | 1.04 | 1.04 | 0.67 | 0.095 |
| calls | 11,800 | 11,800 | 6,100 | 32,400 | 13,100 |
| CPU-seconds | 0.64 | 1.38 | 0.49 | 0.24 | 0.10 |
| **2.5 kB:** GB read | 1.00 | 1.00 | 0.33 | 0.047 | 0.0056 |
| calls | 11,700 | 11,700 | 27,700 | 6,600 | 870 |
| CPU-seconds | 0.25 | 0.20 | 0.11 | 0.021 | 0.0055 |
| **2 MB:** GB read | 1.00 | 0.50 | 0.125 | 0.017 | 0.0016 |
| calls | 11,800 | 3,200 | 990 | 170 | 16 |
| CPU-seconds | 0.19 | 0.10 | 0.029 | 0.0047 | 0.0017 |
| the task's memory, MB | 510 to 680 | 320 to 680 | 80 to 116 | 34 | 34 |

The calls are reads; each read of pages also has a call that announces it to the disk. No cold disk was timed.

Short records are bound by pages: 40 share one, so a sixtieth of them lie in half of all pages, and their sizes are 4% of a block.
Half of the places of short records cost twice as much as all. I suspect the branch on each record's flag, but made no profile.

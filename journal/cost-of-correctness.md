# What the fixes after 0.4.0 cost

The fixes after 0.4.0 add work to every path: readers check whole files, a mapped record is copied before it is hashed, and a load's seal checks
roots. I expected a few percent in `shuffle`, since each byte is now looked at once more.

0.4.0 (`a0dcd9b`) and `0261151` ran in turn, five times each after one warm-up, on an idle machine with 32 cores and with all files in memory.
Each input was 96 files of made-up words or tokens, 5.5 to 5.8 GB in all. The tokens had datatrove's indexes beside them. The cluster had 32 workers of
64 MB, and took the JSON lines. Each cell has the median and the range, in seconds.

| | 0.4.0 | `0261151` |
|---|---|---|
| `shuffle` of JSON lines | 0.87 (0.84 to 0.90) | 0.83 (0.78 to 0.86) |
| of text | 0.80 (0.71 to 0.88) | 0.76 (0.73 to 0.95) |
| of CSV | 0.69 (0.66 to 0.76) | 0.68 (0.67 to 0.73) |
| of tokens | 0.73 (0.70 to 0.75) | 0.74 (0.72 to 0.75) |
| `dataset add` | 5.58 (5.38 to 6.10) | 5.68 (5.55 to 6.01) |
| a job, to its commit | 0.84 (0.83 to 0.99) | 0.85 (0.82 to 0.92) |
| from there to all copies | 0.64 (0.45 to 0.74) | 0.65 (0.45 to 0.74) |
| `get` | 1.74 (1.65 to 1.79) | 1.70 (1.69 to 1.73) |

All ranges overlap, so my guess was wrong. The search for holes looks at one byte in 512, and hashing a copy reads it from the processor's cache.
This says nothing about healing, drains or shared epochs, whose costs are in their entries in [bugs/](bugs/).

## After the later fixes

A load now waits for each holder to test its disk, and a commit checks the job's rights again. The same method was used, with 96 files of random text in lines of
400 bytes, 5.1 GB in all.

| | 0.4.0 | `c71c32d4` |
|---|---|---|
| `dataset add` | 2.93 (2.72 to 3.48) | 3.14 (2.82 to 3.60) |
| a job, to its commit | 1.21 (1.09 to 1.24) | 1.17 (1.12 to 1.23) |
| from there to all copies | 0.98 (0.76 to 1.08) | 0.87 (0.76 to 0.97) |
| `cat` into `cksum` | 3.96 (3.55 to 4.28) | 3.94 (3.85 to 4.16) |

All ranges overlap again, and all runs gave the same bytes. In between, `474aa803` was a little slower in three runs: it committed in 1.21 s (1.20 to 1.27) against 1.15 (1.13 to 1.17).

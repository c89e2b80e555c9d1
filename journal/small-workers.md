# Waves on small workers, wide jobs and uneven records

## Small workers wrote each byte twice

A worker of up to 64 MiB has no pool for runs, and one of 80 MB too little, so all runs went to scratch files. A fixed pool cannot be had at 32 MB: the work
pool has 7.8 MB, and a load needs it all for the longest record. So runs in waves borrow the work pool, and go to disk if a task waits for it.
A lasting grant for the runs was not built, since it would also take the heirs' reserve while that lies idle.

`unsteady steady --workers 16 --seconds 20 --scale 0.33 --memory-mb M`, one seed. Each cell is times the ideal, and bytes written for each.

| each change, on top of the last | 32 MB | 64 MB |
|---|---|---|
| borrowing | 1.22, 1.50 | 1.51, 1.25 |
| 16 pulls at least, as on large workers; few large ones left links idle and caused splits | 1.20, 1.49 | 1.19, 1.19 |
| one partition task at a time in that pool, at its bottom; several had filled it | 1.12, 1.22 | 1.13, 1.10 |
| first order tasks take a third of the pool | 1.15, 1.04 | 1.16, 1.03 |
| a new run waits a moment for room | 1.13, 1.02 | 1.15, 1.03 |

At 40 MB it is 1.08 and 1.02. Records here have 1,000 bytes; with 300, notes and weaves alone bring the bytes to about 1.13.

## Uneven records

Pareto's law up to 2 MB took 1.80 times the ideal on 16 real workers of 64 MB (`bench.epoch.unsteady steady --sizes heavy --workers 16 --memory 64MB --mb-each 96 --mbit 25`),
with 2.5 bytes written for each. It now takes 1.13 and writes 1.25, in one run. The causes, from each link's bytes a second:

1. A piece with a long record takes seconds, and every wave waited for one. That went with the barrier.
2. After one long record, a task kept room for such a record in every pull, and so had few pulls open. Now it expects the mean, and a long piece waits up to
   a second for room. In the simulator (`--uneven-up-to 2000000 --workers 12 --seconds 25 --scale 0.6`) the first took 32 MB from 1.62 to 1.38, and the second to 1.35. At 96 MB, which takes 1.24, neither gained time.
3. **Chance gives one receiver more.** In that real run the fullest had 1.10 times the mean, and its link was full to the end. That is most of what is left.
   It shows only as the records arrive, when a split would send them again.

Two further changes were tried and are not in use. Leaving run memory for twice the excess of the largest block took the simulated 64 MB from about 1.25 and 1.21 written to 1.19 and 1.09
(three seeds), but could shorten a wide job's stripes. Counting a task's speed in bytes rather than slots left one false split in three seeds, where one seed had had two.

## Wide jobs

On 497 real workers of 850 MB, cores were bound by pulls of 30 kB. Three partition tasks at once, and seven waves in memory, left a stripe one block. Now a job
whose pulls would be under 128 kB makes fewer runs at once, down to one for two cores. That gives those workers about 110 kB, and 200 of 256 MB 80 kB in place of 27.
Where pulls from memory would be under 8 KiB, a job used to be one wave. It now goes in waves through scratch files, so that its tasks can be split.

## Room for heirs

A worker has at least 32 segments, so its share moves in steps of 3%. At 100 TB it had 80 already. First tasks take two thirds of the order tasks' memory in place of five sixths,
which gives a segment a quarter more strands. Each later task takes at most half of what is left, so none waits, whatever its size. Halving the first tasks' memory
would have given heirs their full part, and every segment two thirds more strands.

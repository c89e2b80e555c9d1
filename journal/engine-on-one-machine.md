# The engine of 0.4.0 on one machine

Waves were built for many machines with much data. These runs ask what they cost or gain where cores bind. "Old" is 1cf08e0, which has the engine of 0.3.0.
"New" has the engine of 543f7c5a. They ran in turn on 32 quiet AMD cores, with a fresh cluster for each figure and all files in `/dev/shm`. Every epoch was read back and checked.

```sh
python3 -m bench.epoch.wide
A="--copies 1 --stream --records 20000000 --content random --warmups 2 --runs 1"
python3 -m bench.epoch.cluster --workers 4 --memory 4GB $A
taskset -c 0-15 python3 -m bench.epoch.cluster --workers 1 --memory 16GB $A
python3 -m bench.epoch.cluster --workers 8 --records 1000 --files 1 --runs 15
```

| | old | new | target |
|---|---|---|---|
| wide test, first job, seconds | 22.3, 11.8, 9.7 | 9.5, 9.5, 9.0 | no slower |
| its next job | 4.9, 6.1, 5.9 | 4.8, 5.1, 5.1 | no slower |
| its largest worker, MB | 51, 46, 50 | 44, 44, 44 | |
| four large workers, seconds | 1.56, 1.73, 1.51 | 0.91, 0.96, 0.86 | |
| their CPU-seconds a GB | 5.8, 5.9, 5.7 | 3.9, 4.3, 3.8 | 2.8: **missed**, [mostly in the kernel](passes-over-memory.md) |
| one worker on 16 cores, GB/s | 1.4, 1.4, 1.5 | 5.5, 6.1, 6.3 | 4 |
| 1,000 records, median ms | 35, 34, 33 | 44, 38, 34 | no slower: **missed** |

For the last row, the pause for counters between jobs was cut from 1.2 s to 0.05. Single jobs took 29 to 60 ms on the old engine, and 30 to 61 on the new. The difference was not traced.

The wide job of 22.3 s was the first on a fresh machine, like the slow ones [before it](driving-at-full-size.md#what-it-costs-elsewhere). It had the usual user time, but 481
CPU-seconds in the kernel where the next two had 149 and 129. So that slowness belongs to neither engine.

## The crowd test

```sh
python3 -m bench.teams.mix mix --workers 800 --records 20000000 --content random --runs 1 --warmups 0 --spread 4 --check-bytes 5e7
```

These runs were on another such machine, and 50 MB of each job were read back. "New" also has the healer's own line for etcd.

| | old | new |
|---|---|---|
| the last of 72 jobs commits, seconds | 9.5, 7.5, 7.3 | 6.9, 6.9, 7.4 |
| the large job alone | 2.0, 1.9, 1.9 | 1.7, 1.6, 1.7 |
| the slowest small job | 1.0, 0.9, 1.0 | 1.2, 0.8, 1.7 |
| making the spare copies | 5.9, 4.2, 3.9 | 4.6, 3.4, 4.7 |
| pulls, in thousands; none was extra | 107, 108, 107 | 140, 140, 143 |
| largest worker, MB | 50, 51, 51 | 47, 48, 47 |

The crowd is no slower, but its slowest small job was slower in two of three runs. That was not traced.

## The wide test on 12 cores

One later job had once taken 16.8 s there, against 13.8. This time the workers of two new clusters were confined to ten cores after their second job, beside two for the metadata.
Four jobs took 10.8, 11.4, 11.5 and 11.8 s, with no extra pull and no late worker. The cores were 98% busy, and the host took none of their time.
So the job lasts as long as its 6.6 to 7.1 CPU-seconds a GB, and the slow run did not recur. What slowed that one is not known.

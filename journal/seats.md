# One scheduler, and fewer workers with tasks

## The problem

After [the collapse](collapse.md), three things remained. Jobs were admitted by counted slots, whatever their size. Each filled
the workers as if it were alone. And every order task pulled from all 800 workers: the crowd test made 856,000 pulls of 24 kB.

## The beds

"The bed" is 79 machines of 4 cores with 10 workers of 64 MB each, and three more for metadata; 100 were asked for. The mix is 72
jobs and 102 GB. Its ideal is those bytes at the rate of the largest job alone. Readers read at a tenth of their top rate. In runs
that say "checked", workers verified every copy, and 20 MB of each job was compared with the generator and the seed's order. The
crowd test is 800 workers and 20 GB on one quiet machine of 32 cores, with 50 MB of each job compared.

## Admission: two designs

Both admit jobs by the bytes in flight. In A, any coordinator drives a large job, each job fills the workers by itself, and the
workers queue the tasks. In B, one coordinator drives all large jobs, and tasks wait there for a seat. One checked run each, on the bed:

| | A (13413c7) | B (chosen; measured at 2e99ba6) |
|---|---|---|
| the mix; its slowest small job | 10.1 s; 0.96 s | 8.3 s; 0.52 s |
| 30 jobs of 3.3 GB | 8.8 s | 6.9 s |
| one job beside one long queue, against equal sharing: median; worst | 1.04; 1.10 | 0.83; 1.14 |

A's binary was its patch on 2e99ba6. In A a job cannot know which workers are free, so some have three tasks while others have none.
B's price is that one loop handles all tasks; see the middling jobs below.

A first window had no floor, and on a tiny cluster five jobs on a hung mount kept a sixth out. A first rule let a stream of single
jobs starve a long queue. Existing tests found both.

## How many workers get tasks

I added a limit on pulling workers only to shorten the queue for the cores. The first runs of the crowd test, one each, with all
800 workers as sources:

| pulling workers | relay | alone, s | mix, s | slowest small job, s |
|---|---|---|---|---|
| 96 | yes | 2.05 | 9.3 to 9.5 | 2.4 to 5.1 |
| 800 | no | 2.62 | 9.7 | 7.3 |
| 96 | no | 2.5 to 2.7 | 9.2 to 11.0 | 3.1 to 6.1 |
| 64; 32 | no | 2.74; 2.52 | 9.0; 9.6 | 2.8; 2.8 |

The relay saved 0.55 s on 200,000 pulls although it copied every byte, so a pull costs about 100 µs or more there. The number of
sources mattered, not the number of pullers. So the same few workers now also make the runs, and read their neighbours' blocks
over loopback. That is the relay's extra hop without its file, its routes or its messages, and the relay is gone (last in e716f42).
The crowd test now makes 107,000 pulls, and one job alone takes 1.9 to 2.1 s.

I expected two workers for each core to be best on real machines, so that one sorts while another pulls. Unchecked runs on the bed:

| | alone, s | mix, s | slowest small job, s | first burst, s | pulls |
|---|---|---|---|---|---|
| two for each core | 2.8 to 2.9 | 9.1 | 0.65 | 12.7 | 3.6 million |
| one for each core (chosen) | 2.2 to 2.4 | 8.3 to 8.9 | 0.39 to 0.56 | 9.4 | 1.9 million |
| two, with 128 kB in flight for each task | | 11.1 | 0.69 | | |
| two, with two tasks of 12 MB each as well | | 12.6 | 0.74 | | 6.3 million |
| two, and large jobs never make way | | 9.1 | 0.97 | | |

Making way stayed, because of the last row. So priority, the reserved eighth of memory and making way all remain, though they now
follow from one class of job. The named durations in `cluster/` did not fall: 156 at b608555, and 166 with all other changes.

## Results on the bed

Checked runs of the scheduler as in 99862ec. Alone, the largest job took 2.3 s. 0.1.0 took 4.2 s for it on the same machines.

| scene | last commit, s | against the ideal | slowest small job, s |
|---|---|---|---|
| 0.1.0, the mix | 16.8, 15.8, 17.2 | 1.10 to 1.20 of its own | 3.8 to 4.3 |
| the mix | 8.7, 8.7, 9.1 | 1.10, 1.10, 1.152 | 0.61, 0.61, 0.51 |
| one machine dead and one slow, after 3 s | 10.1, 11.0, 11.9 | 1.28, 1.40, 1.51 | 1.7, 0.9, 1.2 |
| a third of the machines paused for 5 s | 15.3, 15.4, 16.5 | | 5.4 to 5.8 |
| all coordinators paused for 5 s | 14.2, 14.0, 14.1 | | 5.6 to 6.0 |
| the first burst | 10.3 | 1.30 | 0.70 |
| four times the jobs | 34.9 | 1.11 | 1.6 |
| 72 jobs of 470 MB on one dataset | 5.0 | 1.92 | |
| two waves 4 s apart; the last job arrives after 12 s | 12.6 | | 0.97 |
| mixtures that take half (copies verified only) | 8.6 | 2.17 | 1.04 |
| 1,027 workers | 13.3, 12.6, 12.5 | 1.08 to 1.15 | 1.8 to 2.5 |
| 1,027 workers at 6f11e9f | 11.0, 11.6 | 1.04, 1.10 | 0.63 |

- Without a fault the three mixes made no extra task or pull. Spares followed within 5.9 s. Readers kept their rate, and waited at
  most 0.33 s in any scene. The largest worker used 54 MB.
- A third of the connections that workers opened in a warm mix were extra: about 3,500. They overflow the pool of idle ones.
- One job beside long queues took at worst 1.03 times equal sharing with one busy team, and 0.46 with six.
- The runs with a dead and a slow machine got slower one after another. They followed each other without a rest, and I did not
  trace it.
- The first burst reads its blocks cold, and opens 100,000 connections.
- Middling jobs have a partition task for each block, so 29,000 tasks went through one coordinator in 5 s. That is the likely
  limit. Joining a host's blocks into one run needs slots ordered by host.
- A mixture that takes half still reads and checks all of its input.
- Among 1,027 workers the sweep of 470 MB counted as small jobs, which made 740,000 more pulls; 6f11e9f bounds that size. The rest
  is not explained: one job alone took 3.1 s there. But a job on 790 workers just before was no quicker for each byte, so the
  machines may have slowed.
- Cores are still idle for about a third of the time. Machines differ by a factor of two, and each must serve an equal share of
  every job, so the slowest likely set the pace. Text was not run as a mix.

One job of 38 GB alone took 3.6 to 4.7 s, 3.7 in the median. The worst job with one machine struck:

| fault | jobs | more, s |
|---|---|---|
| killed | 10 | 1.1 |
| paused | 10 | 2.2 |
| cores ten times slower | 10 | 3.8, when they slowed before the job; otherwise at most 2.0 |
| link at 150 Mbit/s, for 40 s | 9 | 1.5 |
| disk at 30 MiB/s, for 40 s | 9 | 1.1 |
| cut off for 7 s | 3 | 1.0 |

The last three rows were not read back, and only the first job of a series meets the fault unwarned. Waking was not run. A silent
machine is noticed after 0.8 s, and then its runs and its segments are made again, one after the other.

## Results of the crowd test

| | last commit, s | against the ideal | slowest small job, s |
|---|---|---|---|
| 0887aa4, six runs | 8.1 to 11.0 | 1.29 to 1.42 | 0.73 to 1.02 |
| f2f6cbd, ten runs | 10.0, 8.1, 7.9, 8.1, 9.1, 8.0, 8.2, 9.2, 8.4, 8.1 | 1.13 to 1.38; median 1.21 | 0.77 to 1.20 |

Between the two, spare copies beside jobs went from eight at a time to two. No run made an extra task, pull or connection. The
worst run is the first on a new machine, whose memory has never been touched. The readers' 270 MB/s come from the same cores, and
the ideal leaves them out.

[A later entry](crowd-costs.md) profiles the crowd test, the middling jobs and slow cores.

*The commits 13413c7, 2e99ba6, e716f42, 99862ec, 6f11e9f, 0887aa4 and f2f6cbd are not in the history. They were joined into 1b4e970, which
has the code that was kept.*

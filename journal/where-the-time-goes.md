# Where the main job's time goes

## The question, before the run

Nothing has run on more than 200 separate machines, and one machine cannot show 640,000 real flows. On 800 machines, how far is the exchange in
waves from the links' limit, and is the rest computing, a long tail, or waiting? The answer decides what the new exchange must do best.

## The bed

800 machines could not be had: the largest cluster was 500. So there were 497 workers and three metadata hosts, and **0.6 TB in place of 100**.
Each worker had one core, 850 MB, 1.2 GB of incompressible lines in three copies, a link of 156 Mbit/s and a disk of 40 MiB/s. No fault was injected.
The machines are virtual and their packets pass through tunnels, which take more of the core than eshuf does. So a packet costs far more here than on a real
network. The hosts also took up to a third of each core.

**The limit is 64 s:** 1.2 GB, and 3% for labels and headers, once through each link at its cap. The disks need 29 s. Bare TCP between all pairs, in pieces of
64 kB, carried 14.1 to 18.1 MB/s of the cap's 19.5, with a mean of 16.1 (`bench.common.wire`). At that rate the bytes need **77 s.**

`bench.epoch.bed` samples each machine's kernel counters twice a second, and `bench/epoch/timeline.py` makes the table. A machine has ended a phase once it has moved 98% of its
bytes. Each half second goes to the first cause that fits: a link, the core or the disk at 80% of its capacity, or else waiting. Single pulls were not timed. On one worker, in the
first trial of the new exchange, TCP's round trip was 25 ms at the median and 151 ms for the slowest 1% of connections.

## The table

One run each. Both were checked by their commit, and not read back.

| | waves with barriers (c84d1e09) | first form of the new exchange (fb2bd1c3) |
|---|---|---|
| **submit to commit** | **423 s, 6.6 times the limit** | **279 s, 4.3 times** |
| reading has ended on half; 90%; all | 416; 417; 424 s | 259; 274; 280 s |
| sending | 354; 358; 383 s | 217; 225; 259 s |
| receiving | 350; 395; 408 s | 217; 237; 264 s |
| writing | 376; 415; 422 s | 248; 249; 266 s |
| up to the 90%: a link at its rate | 12% | 4% |
| computing, or waiting for the host's processor | 22% | 87% |
| on disk | 23% | 0% |
| waiting with both directions idle | 36% | 8% |
| waiting for receivers or for work; for senders; with links part used | 5%; 2%; 2% | 0%; 0%; 0% |
| why the last 50 were last | waiting for others 39, a slower machine 7, more work 2, busy 2 | busy to the end 47, waiting for others 3 |
| bytes sent; read; written for each | 1.63; 4.27; 2.16 | 1.20; 1.40; 1.06 |
| CPU-seconds of the median machine, tunnels included; taken by its host | 158; 57 | 169; 76 |

## What it shows

**With barriers, the machines mostly waited, and the rest was work done twice.** There is no long tail: all end together. In the first four minutes the driver called 433 links broken and
455 workers late, the first after one second. A first connection takes seconds when all machines start at once, and single pairs stall for seconds. Each verdict moved runs, and the
waves came again. Progress stood at 32% from about 250 s. At 360 s the other coordinators took the driver for gone, for a cause that was not found, and the next one finished in 61 s.

**Without barriers, the machines are busy, so each needs less to do.** The median machine's core was full for 200 s while its link carried 7.5 MB/s. One worker sent 3,800 packets a second for that,
which is about 14 for each 30 kB. Three things made so many:

- The job had 80 waves, so a piece had 30 kB.
- A pull took several messages.
- The driver split 2,810 tasks in the first 80 s, on equal machines, the first at 0% of its work. An heir pulls from every source however few cells it has, which slows its machine, which causes the next split.

The last 60 s were the heirs' missed waves, with idle links.

An earlier trial (1062a4c2) still had the old rule for broken links. It stood at 19% after three minutes, with 3,500 connections on a worker and 0.5 MB/s on its link, and was cancelled.

My wrong guess was that the tail would matter most, as it did on 200 machines. At this width the cost of a pull and the feedback of remedies come first, and neither shows on 16 simulated workers.

## 200 machines: the question, before the run

With larger pulls and rarer splits, does the new exchange end the deep bed's job on 200 machines in 65 s, where the links allow 54? The simulator charges nothing for a packet, so it cannot say.

## 200 machines

This is the deep bed: 2 cores, 256 MB, 2 GB each, links of 312 Mbit/s and disks of 80 MiB/s. **The limit is 54 s,** counted as above. By now pulls took several waves at once over about one connection, and a split needed a lasting gap.

On a first set of machines, one job of dde9c7fe took **63.8 s.** A second set was less steady. There 7b87a3c7 ran in turn with 0.5.0, and both gave the same manifests:

| seconds | first | second | third |
|---|---|---|---|
| new | 101.6 | 73.1 | 115.3 |
| 0.5.0 | 123.0 | 111.7 | 119.4 |

A fourth job of the new exchange took 67.5 s. All its copies existed after 136 s, and it was read back whole and checked in 70 s. **So 65 s is missed,** and the worst run gains almost nothing.

| | first set | second set, fourth job | second set, third job |
|---|---|---|---|
| **submit to commit** | **63.8 s, 1.18 times** | **67.5 s, 1.27 times** | **115.3 s, 2.16 times** |
| reading has ended on half; 90%; all | 59.7; 61.4; 61.9 s | 61.2; 61.7; 63.2 s | 108.8; 112.4; 114.4 s |
| sending | 58.4; 59.1; 59.8 s | 60.7; 61.2; 61.6 s | 103.8; 105.8; 108.8 s |
| receiving | 58.2; 59.2; 61.8 s | 60.3; 60.9; 65.8 s | 99.3; 99.8; 102.7 s |
| writing | 61.8; 62.2; 62.8 s | 63.5; 63.8; 67.3 s | 114.8; 114.9; 115.1 s |
| up to the 90%: a link at its rate | 92% | 92% | 50% |
| computing; on disk | 0%; 3% | 1%; 2% | 1%; 1% |
| waiting with both directions idle; otherwise | 3%; 1% | 3%; 3% | 41%; 8% |
| why the last tenth were last | a slower machine 11, busy 10 | a slower machine 14, busy 6 | a slower machine 17, waiting for others 6 |
| seconds taken by the host: median; 90%; most | 3.5; 16; 56 | 9.5; 32; 67 | 13; 43; 109 |
| bytes sent; read; written for each | 1.06; 1.28; 1.12 | 1.08; 1.26; 1.11 | 1.15; 1.45; 1.13 |

**What stands in the way is a tail in which all machines wait together.** I looked into the job of 101.6 s. Its links were full until 55 s, when the median machine had 89% of its bytes. From 65 s on every machine
received about 4 MB/s, and the slow ones less, in proportion to their shares. All ended within a second of each other. So the receivers were waiting for supply, and no single one was late. The last of 34 splits came at 34 s.

- No sender stood out. The busiest sent 10 MB/s, and read as much.
- The bound on open waves was my first guess. It is about 500 here, and the job has 128.
- In that stretch the workers sent 6.9 MB/s each and received only 4.2. I did not find where the rest went.
- The driver's machine was not sampled in that job. In the fourth, its traffic grew from 1 to 3.6 MB/s as the job went on, and its host took up to 38% of its two cores. So the driver may be what all wait for.

The cause is not established. [Workers that hardly run](bugs/starved-workers-set-the-pace.md) slow a simulated job too, and may be the same fault.

## 497 machines again

This is the first bed on new machines, with f545b755. It is one run, checked by its commit. These hosts took less of the cores than the first ones, which explains some of the gain.

| | |
|---|---|
| **submit to commit** | **106.7 s, 1.66 times the limit of 64 s** |
| reading has ended on half; 90%; all | 100.6; 101.4; 103.6 s |
| sending | 88.0; 90.9; 101.2 s |
| receiving | 88.3; 96.6; 102.0 s |
| writing | 94.9; 102.9; 105.5 s |
| up to the 90%: a link at its rate | 72% |
| computing; on disk | 4%; 19% |
| waiting with both directions idle; otherwise | 3%; 3% |
| why the last 51 were last | busy to the end 32, a slower machine 19 |
| CPU-seconds of the median machine; taken by its host | 47; 5.4 |
| bytes sent; read; written for each | 1.37; 2.01; 1.32 |

The machines are now busy with links and disks, but they move too much: each byte is read twice, and a third is sent twice. Splits do that, but I did not keep this run's log, so I cannot say that they were the cause.

## The wide test and the crowd test

0.5.0 and a32c8178 ran in turn on 32 quiet cores, three times each. **Both tests got slower,** and the cause has not been traced. The crowd's small jobs were already slower before the new exchange (1.10, 1.14 and 0.48 s against 0.53, 0.36 and 0.44).

| seconds | 0.5.0 | new |
|---|---|---|
| crowd: the median small job | 0.65, 0.56, 0.72 | 1.16, 1.01, 1.74 |
| crowd: the large job alone | 1.81, 1.73, 1.73 | 1.91, 2.02, 1.96 |
| crowd: the last commit | 9.06, 6.91, 7.21 | 7.26, 7.84, 7.54 |
| wide: the first job | 9.36, 9.32, 8.32 | 10.24, 9.52, 9.98 |
| wide: a later job | 4.92, 4.74, 4.46 | 4.94, 4.96, 5.17 |
| wide: the metadata's CPU-seconds in the first job | 9.8, 9.7, 8.5 | 13.2, 12.1, 12.9 |

The crowd makes 214,000 pulls, where 0.5.0 makes 139,000.

## Simulated seeds beyond CI's

Of 2,500 further seeds of `simulate` on 6cbb40b6, two fail, and neither is traced. In seed 3421 a job that has been taken over stays in `planning`. In seed 3445 a read does not end in time beside a machine that stays slow.

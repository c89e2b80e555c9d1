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

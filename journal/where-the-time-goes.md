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

The cause is not established. [Workers that hardly run](bugs/jobs/starved-workers-set-the-pace.md) slow a simulated job too, and may be the same fault.

On a third set of machines, three jobs of 1f3e4c5a took **64.6, 65.3 and 66.5 s.** They sent each byte 1.06 times, read it 1.15 to 1.33 times and wrote it 1.15 to 1.19 times. They did not run in turn with 0.5.0, and were not read back.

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

0.5.0 and a32c8178 ran in turn on 32 quiet cores, three times each. **Both tests got slower,** for [four causes](slower-than-050.md). The crowd's small jobs were already slower before the new exchange (1.10, 1.14 and 0.48 s against 0.53, 0.36 and 0.44).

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

Of 2,500 further seeds of `simulate` on 6cbb40b6, two fail, and [both have since been traced](what-membership-keeps.md#one-cost-of-the-slack). In seed 3421 a job that has been taken over stays in `planning`. In seed 3445 a read does not end in time beside a machine that stays slow.

## Why is each byte read twice on 497 machines? The question, before the run

On 200 machines a job reads each byte 1.15 to 1.33 times, and on 497 it read it twice. No simulated fleet shows that, so it takes the width. Are splits the cause, when do they come, and what had the split workers done wrong?

A second question followed from its answer: a fifth of the packets are sent twice at this width, and hardly any on 200 machines. Does a narrower window, or pacing each connection, avoid that?

## 497 machines: the answers

This is the first bed, on three new sets of machines. The limit is 64 s at the caps, and 77 s at the rate of bare TCP. Each job was checked by its commit.

| | 1cf1e45f, two jobs | with [rounds of splits](rounds-of-splits.md) (fc6a33b1), two jobs |
|---|---|---|
| **submit to commit** | **113 and 130 s** | **110 and 122 s** |
| receiving has ended on half; 90%; all | 89; 95; 110 s and 97; 108; 120 s | 83; 89; 104 s and 85; 91; 104 s |
| reading has ended on half | 102 and 123 s | 93 and 100 s |
| up to the 90%: a link at its rate; on disk; waiting | 71%; 17%; 5% and 59%; 26%; 9% | 79%; 11%; 4% and 75%; 17%; 5% |
| splits | 247 and 297 | 56 and 164 |
| bytes sent; read; written for each | 1.36; 1.98; 1.33 and 1.37; 2.65; 1.36 | 1.36; 1.70; 1.25 and 1.36; 2.03; 1.34 |

**Splits cause the second read.** They moved only a tenth of the cells, but a tenth of the records of 300 bytes lie on every page. So each round of splits costs all machines a scan of the
waves so far. After the first pass every disk read at its cap for 22 to 38 s, with idle links. The split workers had done little wrong: hosts take up to a third of a core for tens of seconds,
and about 100 times in a job a worker was silent for over 2.5 s and came back. Rounds halve that tail. What remains is 12 to 20 s at the end, in which a few slow workers and heirs finish alone.

**Packets that are sent twice cost no time here.** Machines sent 1.37 bytes for each, and received 1.10. I took that for a queue that overflows at each receiver's cap, and expected 15% from a
narrower window. These are single jobs of half the size, one after another on the same machines, with a limit of 32 s:

| variant | sent for each byte | receiving has ended on half; all | submit to commit |
|---|---|---|---|
| as it is, with about 25 pieces asked for | 1.39 | 41; 50 s | 63 s |
| 14 pieces | 1.09 | 53; 61 s | 63 s |
| 8 pieces | 1.07 | 66; 72 s | 78 s |
| each connection paced at 3 MB/s | 1.36 | 42; 58 s | 57 s |
| the kernel's own 200 ms before it repeats a packet | 1.36 | 41; 55 s | 67 s |

So the window does cause the losses, but a narrower one leaves the link idle: a pull takes about 100 ms through these tunnels. I kept the window. With it the median machine receives 16 MB/s, as bare TCP does.
The column that varies by chance is the last: a few machines end 10 to 20 s after the rest in every variant.

## 200 machines, in turn with 0.5.0 again

This is the deep bed with c79496ce, on new machines. Both programs gave the same manifests.

| seconds | first | second | third |
|---|---|---|---|
| new | 64.9 | 67.2 | 66.0 |
| 0.5.0 | 76.1 | 72.0 | 87.2 |

A fourth job took 64.5 s, had all its copies after 129 s, and was read back whole in 70 s. Nine tenths of the machines had received everything after 60 s, and the last after 63 to 65 s.
Each byte was sent 1.06 times, read 1.07 to 1.32 times and written 1.10 to 1.15 times. **So 65 s is missed by up to 2.2 s.** These machines were steadier than those on which 0.5.0 took over 110 s.

## The unsteady fleets, on quiet cores

These are times the ideal for dd12d817, from `bench.epoch.unsteady --quick`. Each is one run, and three ran at once on cores of their own. All committed epochs were read back.

| fleet | ratio | target | at 1f3e4c5a | read; written |
|---|---|---|---|---|
| both, five seeds | 1.18 to 1.21 | 1.25 | 1.32, 1.38 | 1.5; 1.16 |
| mixed, stored; cached | 1.51; 1.64 | 1.25 | 1.47; 1.60 | 2.3; 1.29 |
| borrowed | 1.67 | 1.30 | 1.56 | 2.3; 1.37 |
| spot | 1.35 | 1.35 | 1.43 | 2.0; 1.98 |
| one of 60 lost, beside steady | 1.22, 1.19 | 1.15 | 1.20 | 1.4; 1.14 |
| doubling, beside steady | 0.87 | 0.75 | 1.13 | 1.8; 1.61 |
| replaced:3 | 2.73 | 1.5 | no commit | 18.5; 4.14 |
| noticed:5 | no commit in 160 s | 1.5 | no commit | |
| 96 workers on busy cores | 1.45 | 1.25 | 1.36 | 1.06; 1.07 |
| steady: usual; very uneven records | 1.03 to 1.07; 1.12 to 1.14 | 1.10 | 1.06 to 1.09; 1.07 | up to 1.6; 1.32 |

Mixed, borrowed, busy and uneven got worse, for causes that were not traced then. [Where their time goes](slow-senders.md) has since been measured. Healing one machine beside 3,000 datasets and 3,000 epochs took 6 to 8 s if it came back wiped, and 21 s if it stayed away, of which 15 are the grace.
The wide test is level with 0.5.0: a first job took 9.0 to 9.6 s against 8.4 to 21.9, and a later one 4.8 to 5.3 s against 4.6 to 5.2.

## A tenth of 497 machines vanishes. The question, before the run

No epoch of this width has been read back, and no machine has been lost at it. Does a job commit when one of ten racks, 50 machines, falls silent for good in its middle?
What does that cost beside a job without a fault on the same machines, and can the rest give the whole epoch? One machine cannot show 247,000 real flows, of which 47,000 break at once.

## A tenth of 497 machines vanishes: the answer

This is the first bed on new machines, with daaf2d46. One job ran without a fault. In the next, a rack of 50 machines froze for good after 45 s.

| | no fault | a tenth lost |
|---|---|---|
| **submit to commit** | **114 s** | **224 s** |
| bytes sent; read; written for each | 1.34; 1.99; 1.29 | 1.78; 2.36; 1.76 |
| cells that went to heirs | 4.5% | 14.2% |
| read back whole, with every shard checked | not read | 205 s, while healing went on |

**The job commits and the epoch is whole, but the loss doubles its time.** All 50 were missed within the same ten seconds. The healer then copied the dataset's 12,000 blobs that had lost a copy,
which ended 114 s after the loss, and the commit came 65 s after that. A tenth of three copies is 0.3 of the data, and the heirs need another 0.1, which together explain the 0.44 more bytes that were sent and the 0.47 that were written.
At the rate of the job without a fault, on nine tenths of the links, 1.78 bytes take 168 s. I did not trace the other 56 s. One more machine lost its links during this run, through no doing of ours.

## Three releases in turn. The question, before the run

The manual's figures for 60 machines are of the old exchange. What do the same jobs take now, with a lost rack and beside 29 small jobs, and what do 0.5.0 and 0.1.0 take on the same machines?
One machine has no separate disks and page caches to show that.

## Three releases on 60 machines: the answer

This is the deep bed, with a limit of 53 s, and the program from just before [smaller pulls](slow-senders.md). The hosts were unsteady: they took a median of 11 to 25 s from a machine's two cores in one of its jobs, and up to 98 s.

| seconds, in the order of the runs | | | |
|---|---|---|---|
| 0.6.0 | 60.9 | 73.5 | 66.9 |
| 0.5.0 | 63.7 | | |
| 0.1.0 | 178.7 | 194.7 | 203.7 |

The disks could not hold three datasets and a job of 0.1.0, which waited for room and was cancelled. So 0.5.0's dataset was deleted after its first run, and **it did not run beside the two slower jobs of 0.6.0.**
Those had 16 and 9 splits, of workers at a third to five sixths of the median speed, and read each byte 1.97 and 1.30 times. 0.1.0 sends each byte 2.27 times and reads it 4.3 to 4.9 times. The loads took 53, 52 and 67 s.

| 0.6.0, one run each | seconds | sent; read; written |
|---|---|---|
| a rack of 6 freezes after 25 s; read back whole in 190 s, beside the healing | 92.0 | 1.38; 1.85; 1.57 |
| beside 29 small jobs, with a limit of 68 s; the slowest of those took 4.9 s | 90.0 | 1.36; 1.44; 1.68 |

On other, steadier machines 0.5.0 had taken 100.5 s and 78 s for these. The second is worse now, and I cannot say how much of that the hosts caused.

## Do smaller pulls cost time on 200 machines? The question, before the run

Slow sources are now asked for less at once, which took a tenth more CPU on one machine. A packet costs far more on these machines. Does the deep bed get slower by it, and how does the release compare with 0.5.0 there?

## 200 machines, with and without smaller pulls: the answer

This is the deep bed on new machines, with a limit of 54 s. The three programs ran in turn, and gave the same manifests. No epoch was read back.
The hosts were unsteady: in a job of 0.6.0 they took a median of 9 to 11 s from a machine's two cores, and 78 to 95 s from the unluckiest.

| | seconds | read for each byte | CPU-seconds a GB |
|---|---|---|---|
| **0.6.0** | **74.1, 71.1, 75.5** | 1.64 to 1.74 | 27.1 to 28.0 |
| without smaller pulls, and today's other changes to the driver | 73.2, 71.1, 70.1 | 1.35 to 1.57 | 25.7 to 26.4 |
| 0.5.0 | 154.6, 109.4, 133.1 | 1.70 to 2.42 | 38.6 to 49.7 |

**0.6.0 takes 1.32 to 1.41 times the limit, and 0.5.0 takes 2.0 to 2.9 times. The target of 65 s is missed by 6 to 11 s.** Nearly the same program took 65 to 67 s on steadier machines, where 0.5.0 took 72 to 87.
The unluckiest machine loses over half of its processor time to its host here, so its work is split, and the heirs' reading raises the bytes read from 1.06 to 1.7.

Smaller pulls cost 6% more CPU in all three pairs, and perhaps 3% of the time. They gain 17% on unequal links, so they stay. On equal links with stalls they mark sources as slow that were only unlucky, I suppose; I did not count that.

## Thirty teams on 240 small machines

These are the kernels' counters from [the run that timed the repairs](shared-links.md#do-repairs-keep-up-on-240-machines-the-answer), as means over the workers. A link carries 19.5 MB/s each way.

| | seconds | sent; received, MB/s | packets sent a second | core busy; of that the worker; taken by the host |
|---|---|---|---|---|
| 72 GB alone, without spares, twice; the limit is 16 s | 28.6, 27.8 | 11.3; 11.3 | 2,100 | 57%; 16%; 13% |
| the crowd on 216 workers, without a fault | | 12.2; 11.7 | 1,800 | 54%; 16%; 10% |
| the crowd beside overdue spares | | 19.5; 15.4 | 1,200 | 45%; 12%; 6% |

In the crowd without a fault, jobs under 1 GB took a median of 6.5 s, and the slowest 1% took 15 s. Reads took 1.8 s and 5.9 s. Over the whole run, workers spilled 872 GB for the 983 GB that were committed.
**Neither the links nor the cores are full, so the machines mostly wait.** Over two thirds of the busy time is not the worker's: it is the kernel's and the tunnels', for packets of 5 to 7 kB. What the workers wait for was not sampled.

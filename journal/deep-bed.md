# The deep bed

The deep bed is the target's worker at 1/64 of its size and 1/32 of its speed: machines of 2 cores in ten racks, each with one worker of
256 MB, 2 GB of incompressible lines, 600 MB for the worker and the page cache, a link of 312 Mbit/s and a disk of 80 MiB/s.

## Questions that need real machines

One machine cannot give each worker a disk, a page cache and a link of its own, and the simulator has no TCP.

1. On 20 machines: what do the capped links carry when all send to all? And how near does the engine of two passes come, now that its tasks
   grow with the memory, without a fault and when a tenth of the machines vanish under a cache? One pass has to beat that.
2. On 20 machines: do [waves](waves.md) keep real links as busy as simulated ones, and where do they lose the rest?
3. On 60 machines: pieces are a third of the size there, so the queues and the window behave differently. Which settings reach 60 s?

Each figure below is one run unless it gives several. Tuning runs were checked by the commit alone. Processors differ between machines by up to a
factor of two, and traffic goes through tunnels.

## What the links carry

Bare TCP among 20 machines, in turns of 1 MiB, under a cap of 39 MB/s:

| streams that a machine sends at once | 2 | 4 | 8 | 16 |
|---|---|---|---|---|
| MB/s received, in the mean | 21 | 24 | 32 | 37 |

With few streams, several meet at one receiver while others idle. So a worker needs at least 16 pulls in flight, from different sources.

## Two passes against the first port of waves, on 20 machines

| seconds; the links allow 51.4 | two passes, with large tasks | waves, untuned |
|---|---|---|
| no fault | 100.1 | 64.4 |
| bytes read; written | 2.04; 2.04 | 1.04; 1.08 |
| beside 29 small jobs, where the links allow 65.7 | | 84.2, and no small job over 5.4 |
| a rack falls silent, after 60 and after 48 s | 147.6 | 118.8 |
| a cache loses a tenth of the machines after 60 s | 129.8 | |

Larger tasks gain nothing on this bed, since the disks bind. From the log of the lost rack I guessed that the few other holders of its blocks held
up the first lap. The counters said otherwise: the first lap ended after 65 s, the second read the disks at their cap for 22 s, and then the commit
waited 31 s for the dataset's lost copies.

## What stalls the waves

All links dipped together every few seconds, while no disk and no core was at its limit. These runs have 0.8 GB on each machine.

| seconds | 20 machines; the links allow 20.4 | 60 machines; 21.1 |
|---|---|---|
| as ported: 16 and 22 pulls, and 30% of the ample memory for runs | 27.1 | 33.9 |
| 38 pulls | 30.1, and a tenth was sent twice | |
| CUBIC in place of BBR | 27.2 | |
| parts of half the task's room | 27.2 | |
| **half the memory for runs** | 24.9 | 31.8 |
| that, and 40 pulls | | 29.2 |
| that, parts of half the room, and 38 or 40 pulls; 59 | 25.2 | 29.6; 30.7 |
| half the memory, 32 pulls, and a stalled pull is begun again | | 28.2 |
| that, and CUBIC | | 27.2 |
| that with BBR, and **a least retransmission timeout of 40 ms** in place of 200 | | 25.5 |

The last three rows had three copies and evenly spread blocks, and the others one copy, so the step to 28.2 mixes two changes.

A log of each pull that took over 0.4 s gave the cause. A pull whose last packets are lost waits 200 ms, and then twice that. A wave lasts 0.13 s
and only eight were open, so one such pull among the 27,000 of a second stopped every machine. With the short timeout there were 205 slow pulls in
place of 604, and the links stayed at 36.6 MB/s. The slowest of all, at 1.2 s and more, were mostly pulls that had been begun again and then lost their SYN.
I had suspected the storing of parts, but in the last run none took 0.35 s.

## Further questions

4. On 60 machines at full size, in turn with 0.3.0: does the tuned engine reach 60 s, and what do woven segments cost until all copies exist and
   until the last byte is read? What do a crowd, a lost rack and a lost tenth of a cache cost?
5. On the same machines: the first waves lost to 0.2.0 when one machine had slow cores, which no simulation had shown. Is a slow link, disk or
   processor now left behind?

## Results on 60 machines

These are single runs of commit 4c7d332 and of 0.3.0 on the same machines, with 120 GB. The links allow 52 s. The first job of each was read back
whole, and both gave the same manifest. The other runs were checked by their commits.

| seconds | 0.3.0 | waves | target |
|---|---|---|---|
| load, before the caps | 40.5 | 35.9 | |
| commit | 101.8 | 58.8 | 60 |
| bytes read; written | 2.02; 2.06 | 1.05; 1.08 | 1.1; 1.15 |
| all copies exist | 184.3 | 122.8 | |
| every machine reads its share with `cat` | 98.5 | 76.7 | |
| beside 29 jobs of 1.2 GB, which come over 45 s; the links allow 67 | | 77.7, and no small job over 6.3 | 77; 15 |
| from the start, one machine has slow cores; a link, or a disk, of a tenth | | 72.0; 73.0; 97.8 | as 0.3.0 |
| a rack falls silent after 48 s | | 107.5 | 104 |
| a cache loses a random tenth after 48 s | | 107.7 | 104 |

0.3.0's reading is no fair comparison: the healer was moving copies to one machine, and all others were done after about 65 s. So woven segments
may read a sixth slower. A reader's shards lie on few holders, and the links carried 28 MB/s where they carried 33 for 0.3.0.

Where the misses come from, by the machines' counters:

- **The crowd.** The links carry 34 MB/s while small jobs run, and 37 afterwards. The small jobs' runs go to disk, since the waves have the
  memory, so 1.67 bytes are written for 1.29.
- **The rack.** The dataset's lost copies were made from 52 to 76 s and held up the first lap. They overflowed the queues, so a quarter of what
  was sent was lost. Six nearly idle seconds followed, and then the second lap took 25 s at the disks' cap. Those copies and that lap read the
  same blocks, and the links are idle in the lap, so one reading could serve both.
- **The tenth.** The job stood still for 15 s while all 2,304 lost blocks were read again, and then ran at 20 MB/s for as long, since each wave's
  new blocks lay on few workers. The second lap took 25 s. The store sent at most 1.26 times the lost share, counting the load's overhead against it.
- **A slow machine** slows the whole lap to 30 MB/s. My guess is the few holders that read its blocks beside their own. With the slow disk, the
  commit came 25 s after the last segment, and copies were made meanwhile. That was not traced.

A load under the caps took 67 s for 0.8 GB a machine, where the links allow 42, and sent 2.76 bytes for each in place of 2.05. Loads and copies
still overflow the queues that pulls now respect.

## Questions for the tuned engine

6. On 20 machines: text is compressed, so a link carries more records a second than the cores have yet been asked for. Does it come as near its
   own limit? Are HTTP and Python as quick on woven segments from capped disks as on 0.3.0's? And with one machine killed, paused or slow, is a
   job no slower than in 0.3.0?
7. On 60 machines: do the changes for lost racks, lost tenths and crowds gain on real links what they gain in the simulator, at each of three moments?

## Text on 20 machines

Commit f2080d2 and 0.3.0 ran in turn on 39.5 GB of prose, which takes half as much when stored. The links allow 24.3 s. Waves took 30.5, 37.4 and 40.4 s, and
0.3.0 took 48.9, 50.6 and 50.3. The cores were less than half busy, so I was wrong to fear them.

In the two slower runs one machine received only 25 to 35 MB/s, for no reason of ours, and was taken for a straggler. With incompressible lines it made all others go at its
pace, whether it was judged late or not: 49.9 and 47.2 s where the links allow 31. So the trials of single faults were called off.
Reading had [become much slower](dealing-segments.md).

## Losses on 60 machines

These are single runs of commit 73cc2c67, checked by their commits. The three runs of each loss gave one manifest. From the second run on, one machine was at times
only two thirds as fast as the others, because its host took its cores away.

| seconds | | target |
|---|---|---|
| no fault; 1.03 bytes read and 1.08 written | 56.7 | 60 |
| beside 29 small jobs | 83.8, and a small job 17.0 | 77; 15 |
| a cache loses a tenth after 5, 25 and 48 s | 103.5, 84.5, 95.1 | 104 |
| a rack is lost after 5, 25 and 48 s | 92.6, 100.5, 122.1 | 104 |
| every machine reads its share with `cat`, by the counters | about 65 | |
| 120 ranks of 256 records, in step | 136 | |
| the same, each at its own pace | stopped after 6 minutes | |

- The large job had kept its whole pull window beside the small ones, and the queues overflowed. With a shared window it took 86.8 s and the small jobs at most 4.6, but the slow machine struck again.
- In the early loss the slow machine set the pace, since the rule against that was off beside second attempts. With the rule on, it took 83.1 s.
- After the late loss of a rack, the segments were done at about 98 s. Then one machine received the commit's copies for 23 s, while all others idled.
- Ranks that drift apart miss the page cache. These disks read 8 MB ahead, so they read 20 times what was sent. With that set to 0 in mid-run, the rate rose from 3 to 12 MB/s a machine at once.

8. On 60 fresh machines: are the rack's tail, the crowd and the drifting ranks mended, and how do both kinds of ranks compare with 0.3.0?
9. On the same machines, with workers of 1 GB: those write past the page cache, which no capped disk has yet seen. Does it hold up the pulls?

## The same after those fixes

These are single runs on 60 fresh machines. Python checked each answer's CRC, and `cat` each shard.

| seconds | 0.3.0 | 046b6360 |
|---|---|---|
| load, before the caps | 42.6 | 42.5 |
| commit | 105.5 | 56.5 |
| all copies exist | 174.4 | 124.0 |
| `cat` | not run | 67.9 |
| 120 ranks in step; each at its own pace | 197.6; 166.5 | 95.1; 79.4 |
| beside 29 small jobs | | 77.5, and a small job 7.8 |
| a rack is lost after 48 s | | 91.5 |

0.3.0's healer moved copies during the first third of its ranks in step. The crowd still misses 77 s by a little: the links carry 34 MB/s while the small jobs run, and 37 afterwards.

With workers of 1 GB, the job took 61.0 s with direct writes and 60.0 s without, at the same CPU time. One run each cannot tell them apart, so direct writes have shown neither harm nor gain here.
Both sent 1.07 bytes for each, against 1.01 with 256 MB. My guess is that the larger pull window overflows these links' queues.

## Questions before release 0.4.0

10. On 20 machines, in turn with 0.3.0: question 6 again, since one slow machine spoiled its answers, and reading has changed since.
11. On 20 machines: segments are now written in parts, and by large workers past the page cache. Does all that was confirmed outlast a loss of power on every
    machine, just after a load and just after a commit? One machine cannot drop what was not synced.
12. On 8 machines: how does Spark compare when the data is several times the machines' memory?
13. On 200 machines with the same data on each: does the time still follow the links? Pieces and each flow's share of a queue shrink with the width, and the projection to 800 rests on it.
14. On 60 machines, with the final code in turn with 0.3.0: the figures alone, in a crowd and with a tenth lost. So far the victims were only frozen, so their kernels still
    answered, and those epochs were not read back. Is it the same when the machines are really gone?

### Text and single faults, on 20 machines

Commit c431aea9 and 0.3.0 ran on the same machines. The runs on prose alternated. For the incompressible lines, all runs of one program came before those of the other.
One epoch of prose of each was read back, and the rest were checked by their commits.

| seconds | 0.3.0 | c431aea9 |
|---|---|---|
| prose; the links allow 24.3 | 49.3, 49.6, 49.5 | 28.2, 29.9, 28.3 |
| all its copies; reading by HTTP; by `cat` | 79.3; 40.4; 36.4 | 59.2; 36.6; 32.9 |
| prose, one link of a tenth | 53.4, 52.6 | 30.7, 30.7 |
| prose, one disk of a tenth | 52.1, 52.8 | 38.6, 35.7 |
| incompressible, on other machines, after a first job | 101.2 | 66.4, and the first 75.0 |
| one killed at the start, and halfway | 120.7, 128.6 | 90.8, 82.0 |
| paused | 141.7, 145.0 | 87.6, 96.9 |
| slow cores | 137.7, 132.9 | 82.0, 84.5 |

Prose takes 1.16 to 1.23 times its limit, and so misses 1.15. In the slowest run the links carried 37 MB/s for most of the job, but dipped together four times, to between 21 and 33. The first read and
the last write add about 2 s, which weighs twice as much as in a job of 52 s.

The 66 s are a miss too. Two of those machines had lost as much processor time to their hosts as they had used, and one of them was judged late again and again.

### Power losses

All 23 machines lost power four times, at c431aea9: just after a load and just after a commit, each with workers of 64 MB and 0.5 GB of data, and with workers of 1 GB and 1 GB of data.
The processes were killed at the confirmation, and the power went within a few seconds. At each commit, two machines also lost their disks, before any spare existed.
Both datasets gave an epoch, and every shard of both epochs matched its manifest. In the first trial we also wrote a file without a sync on each machine. All 23 were lost, and no blob changed.

### Spark

8 machines of 4 cores had 46 GB of prose, and 2 GB each for the engine and the page cache. The first had 2 GB more, for Spark's driver. Each engine got 1.2 GB. Links and disks had no caps.
Each turn began with a warm-up, whose time is in brackets. eshuf stores its output compressed and synced, and Spark does neither.

| turn | eshuf's load | eshuf | Spark with lz4 | its partitions for each core |
|---|---|---|---|---|
| 1 | 38.3 | 11.4 (12.2) | 41.3 (51.3) | 24 |
| 2 | 33.1 | 10.5 (22.8) | 53.3 (63.3) | 12 |
| 3 | 32.6 | 10.5 (11.0) | 46.8 (54.9) | 24 |
| 4 | 41.8 | 23.5 (38.3) | 52.5 (58.0) | 24 |

By the medians of Spark's better setting, that is 4.1 times, and misses the goal of 5. With its load, eshuf's first epoch is no faster than Spark's. In the quick runs each machine sent 250 MB/s, and the busiest
used three of its four cores, tunnels included. During the last turn, one machine's host took 730 CPU-seconds from it while it used 810. That cost Spark an eighth, and doubled eshuf's time.

### 200 machines

Each had 2 GB, so the links allow 54 s. The load took 57 s before the caps. The jobs were checked by their commits.

| workers | waves | bytes a piece, calculated | seconds | CPU-seconds a GB | sent |
|---|---|---|---|---|---|
| 256 MB, c431aea9 | 384 | 26 kB | 96.9, 99.9 | 36, 37 | 1.08, 1.09 |
| 256 MB, a trial with larger waves that is not in the history | 128 | 78 kB | 94.4 | 29 | 1.07 |
| 850 MB, c431aea9 | 77 | 130 kB | 76.8, 75.8 | 24, 23 | 1.12 |

**The time does not follow the links there.** I blamed the small pieces, but three times larger ones saved only processor time. All links dip together. With 256 MB the mean link carried 22 MB/s in
the median second, and never over 35. With 850 MB it carried 35 in the median second, but under 15 in a tenth of them, and 8% of what was sent was lost in the links' queues.
So more memory helps because it holds more seconds of waves, which carry the others over one machine's stall.

In each job three to seven workers were judged late, among them those whose hosts took most of their cores, up to 1.2 of 2. At any time about 20 machines lost over half a core.
Those stalls are my best explanation, but it is not proved: over stretches of 8 s, the worst machine's stolen time did not predict the rate, and we had no steady machines to compare.
0.3.0 was not run at this width. The next thing to try is to let runs for a receiver that is behind go to disk, so that the others need not wait for it.

### The release on 60 machines

The code was that of 80189895, but for one line in the client. Three rounds in turn with 0.3.0 were planned. Their start hung before any node ran, probably by a race in my
command, and I saw that too late. So these are single runs, and 0.3.0 had only the first.

| seconds | 0.3.0 | 0.4.0 | target |
|---|---|---|---|
| load, before the caps | 40.5 | 49.4 | |
| commit | 101.9 | 59.6 | 60 |
| bytes read; written | 2.05; 2.05 | 1.03; 1.09 | 1.1; 1.15 |
| beside 29 small jobs | | 78.1, and a small job 7.9 | 77; 15 |
| a cache, of whose machines a random tenth is destroyed after 44 s | | 92.5 | 104 |

The load was slower than 0.3.0's here, and on 20 machines too: 46.7 s against 39.8, and 45.1 against 43.5 for prose. It always came first, and for the incompressible lines on fresh machines. That was not traced.
After the tenth was destroyed, the 54 other machines read every shard, and all matched the manifest. The other jobs were checked by their commits.

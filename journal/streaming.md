# Sending while reading

**Superseded** by [waves-again](waves-again.md).

## The problem

On the tenth-scale bed (16 machines, 2.4 GB and 2.56 GB of memory each, links of 113 MB/s, disks of 157 MB/s) the links were
silent until the last run was made. Reading takes 15.3 s and sending 20 s, so even with one copy and no spill the job could
not take less than 35.3 s. One read and then one write would take 30.6 s.

Nothing can be written before the last block is read, so what travels during the scan must wait in the receivers' memory.
The question is how to share memory between them and the senders.

## Options

| | memory | sent during the scan | written for each byte | a receiver dies |
|---|---|---|---|---|
| A. no streaming | senders keep half their runs | nothing | 1.5 | its ranges are pulled again |
| B. stream, and drop what was sent | mostly at receivers | about 45% | about 1.3 | every sender reads its blocks again: 15 s |
| C. stream, and keep all runs (chosen) | half for runs, a quarter at receivers | 28% | 1.5 | its ranges are pulled again |

B was the starting design, and I had begun to plan it: runs split into a head and a tail, heads dropped once every receiver
had them, and a filtered second scan for any failure. Then the arithmetic showed that it is not needed. After the scan the disk
needs 15.3 s to write, in which the links carry 77% of the data anyway. Streaming more than a quarter gains nothing, and
writing runs during the scan is free, because the disk then only reads. B would save writes only when several jobs share the
disks, and those do not stream. It would also have made every second attempt cost a scan. B was not built; its row is a
calculation.

C needed no new message. The driver publishes the runs that exist so far, and order tasks already followed a changing list.
Partition tasks got a pool of their own, since waiting order tasks would otherwise hold the memory that they need.

## What the first run showed

All runs are on incompressible data with one copy, one run each, on the same 16 machines.

| step | seconds | sent | written |
|---|---|---|---|
| streaming as first built (e9bd0a0) | 48.2 | 1.06 | 1.57 |
| two tasks pull at once, four write | 39.0 | 1.00 | 1.57 |
| two pull, two write | 37.0, 37.1 | 1.00 | 1.57 |
| one pulls, one writes | 36.8 | 1.00 | 1.57 |
| two pull from six sources each, one writes | 36.1 | 1.02 | 1.57 |
| two pull, two write; 140 MB more for the first wave; runs on disk spread over the scan | 35.5 | 1.02 | 1.54 |
| two pull, three write; no reading ahead in runs; scans evened out (other machines) | 34.8 | 1.01 | 1.53 |

I had predicted 32 s, and expected lockstep to cost about a second at the end. It cost 12 s. The counters of each second showed
five seconds of link, then four of disk, and so on. The nine tasks of the first wave get their last piece together, sync
together and end together, so their nine successors pull together too. Fair sharing keeps them in step for ever. Taking
turns, oldest first, breaks that at once.

I had also thought that the runs which must go to disk should go first, to be out of the way. But then the disk writes at its
full rate for half the scan, the kernel probably throttles the writers, and they hold the scan's memory: reading fell from 157 MB/s to 60
for a second or two. Spread evenly, they never reach the limit.

The machines read 8 MB ahead, so the first pull after the scan fetched 300 MB from 38 run files, and the links waited for two
seconds. Run files are now marked as read at random.

Without caps on the links and disks the cores bind, and more writers are better: 7.3 to 8.1 s with two, and 6.7 to 7.3 s with
four. Three quarters of the cores is the compromise.

## What is left

The scan takes 15.9 s, and then the links bind for 17 s, because only 28% has travelled. More memory at the receivers would close
the last two or three seconds, and would push the bytes written past 1.6 for each byte. Compressed text has room for both, and runs
at one read and one write of its stored bytes, plus a second.

Small workers do not stream. They have no memory to wait in, and their pieces are too small already. Nor does a job that starts
among others: those keep the links busy, and its waiting tasks would only keep memory from them.

## Each change on its own

At b65a24a, on incompressible data with `--copies 1`, two runs each in turn on one set of machines. The build without streaming
is that commit with `streams` set to false in `SizeJob`.

| | seconds | gain |
|---|---|---|
| 0.1.0, two copies (three runs, other machines) | 70.4, 72.0, 73.4 | |
| 0.1.0, one copy: what the commit rule alone gives | 52.4, 56.0 | 18 s |
| the new engine without streaming: turns, runs in memory, no reading ahead | 39.6, 39.8 | 14 s |
| with streaming | 34.9, 35.8 | 4 s |

So half of the gain is the commit rule, which is no faster engine: the spare still costs 22 s afterwards. Streaming, which the
design had led me to think the main thing, is a ninth of it. Tasks in lockstep had cost the released engine far more.

## Too many tasks in the first wave

With 5 GB workers and 0.45 GB of stored data each, every order task fitted in the first wave. All were then given out before
anybody had shown how fast it was, and the slowest machine set the pace. On 7 machines without caps, after a warm-up:

| order tasks on a worker at once | seconds |
|---|---|
| all twenty | 3.87, 3.12, 2.57, 2.26 |
| five | 2.01, 2.16, 2.06, 2.21 |
| four, all pulling | 2.21, 2.69, 1.87, 1.76 |

The first wave is now at most a third of a worker's tasks, which is what the links need. The first row also falls from run to run,
so some of its excess may be the machines warming up.

# The runs behind the performance page, and their targets

## Why two beds

Real workers have 16 GB, and a fast link and disk. No such cluster was to be had, and on 800 small workers the machines' tunnels
take half of the processor time, so that bed says little about bytes moved. The tenth-scale bed caps links and disks until they
are the limit, as they would be on real workers. The 12 TB projection rests on it alone. The earlier model, whose constants were
fitted to the runs that it was then checked against, was removed in 7dc50b5.

## Tenth-scale bed

At b65a24a, in turn with b2596e1 on the same machines. Each shape of data had its own 19 machines.

| | measured | target | |
|---|---|---|---|
| incompressible | 34.3, 34.3, 34.5 s against 70.4, 72.0, 73.4: 0.48 | 0.5 | met |
| bytes sent and written before the commit | 1.01 and 1.55 | 1.05 and 1.6 | met |
| prose; JSON lines | 0.27; 0.25 of the released time | 0.3 | met |
| all copies exist | 57 s against a commit at 72; prose 29 against 61 | no later | met |
| disk for text | 2.47 and 2.22 times | 2.7 | met |
| load and first epoch; last byte | faster for every shape | no slower | met |
| eight jobs of one team at once, one run | 34.7 s a job with `--copies 1`; prose 18.5 s | 32 and 16 | **missed** |
| two machines destroyed at the commit | every shard read back, in 29.1 s | nothing lost | met |
| the same with a power loss of all, on 7 machines | every shard read back | nothing lost | met |

I had expected eight jobs to overlap one's scan with another's exchange. They did not, because a team runs one large job at a
time, and the script submitted all eight for one team. The script now uses eight teams, and has not been run that way on the bed.

After these runs the first wave of order tasks was capped at a third (7dc50b5). [Streaming](streaming.md) has the reason, and
the gain of each change on its own.

## 800 workers

One round, before the work on stragglers had ended. See [the relay](relay.md). Later jobs took 0.63 of the released time and the
first job 0.72, against a target of 0.5: **missed**. Half of the processor time is the tunnels', the bytes on them halved,
and the rest did not. A first job also opens its connections and faults in its memory. The relay was the other design that
I tried, and it gained nothing there. 1,000 workers ran only on one machine.

## Spark

8 machines, 7.3 GB of prose, one copy each, at b65a24a, after a warm-up.

| | seconds |
|---|---|
| eshuf | 4.26, 2.54, 2.37 |
| Spark with lz4 | 7.47, 7.73, 6.61 |
| Spark without compression | 15.6, 7.72, 7.02 |

That is 2.9 times as fast, against a target of 5: **missed**. The profile showed the slowest machine setting the pace, which led
to the cap on the first wave. With it, 7 machines with the same data each took 2.0 to 2.2 s. Spark was not run beside that.
Only eshuf syncs its output and encrypts its traffic.

## One machine with a capped disk

2.4 GB with 256 MB of memory: b2596e1 took 39.3 and 39.2 s, and the new engine 39.4 and 38.3. The disk is the limit, and both
write the data twice. Compressing the spilled runs helps text, and [came later](spilling.md).

## Faults

Measured at a29745f and a little after; see [second attempts](second-attempts.md#on-real-machines), and
[the earlier figures](earlier-figures.md#from-docsrecovery-timesmd) for the targets. Most were **missed** on 800 workers.

## Not measured again

The tenth-scale figures predate the cap on the first wave and the fixes that followed it. The first baseline, 17fe2a2, was not run on
either bed.

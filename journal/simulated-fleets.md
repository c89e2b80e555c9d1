# Unsteady fleets in the simulator

On real machines the exchange takes two to three times what the links allow, and the simulator did not show it: its machines were equal, and
had one fault at a time. Real processes on one machine do show it, but need quiet cores, and no run repeats. A rewrite of the exchange needs both.

## What was built

`sim/fleets.cc` plans each machine's life from a seed, and works out the ideal. The fleets have the names of `bench/epoch/unsteady`, but other dice.

- **`unsteady`** plays those lives on real workers. The fake network already had a queue at each end of a link, and the fake machines a disk and cores,
  so the fakes needed no change. A worker of the real benchmark (96 MB, 5 MB/s, blocks of 2 MB) is scaled down in its link, its blocks and its
  memory for runs together, so that this memory covers as many seconds of a stall.
- **`full_job --fleet`** plays them on stand-ins, which now freeze, and whose runs take time on the sender's link. Without `--fleet` its counts and times are as before.

## Times the ideal, before any change to the exchange

Real processes are of 0.5.0, with 48 workers in the first four rows. A range is of two or three seeds, and any other figure is one run.

| fleet | real processes | `unsteady`, 16 workers | 48, `--seconds 20` | `full_job`, 200 | 800 | 4,000 |
|---|---|---|---|---|---|---|
| steady | 1.05 | 1.03 to 1.04 | 1.05 | 1.07 | 1.09 | 1.08 |
| stalls | 1.69 to 1.86 | 1.36 to 1.67 | 2.06 | 2.05 | 2.55 | |
| unequal | 1.57 | 1.54 to 1.55 | 1.60 | 1.60 | 1.62 | |
| both | 1.78, and 2.09 at worst | 1.64 to 1.70 | 2.17 | 2.00 | 2.39 | 2.77 |
| mixed | 2.55 and 2.7 | 2.30 to 2.31 | 2.45 | 2.49 | 2.52 | |
| borrowed | 2.9 | 2.37 to 2.47 | 2.74 | 2.70 | 2.80 | |
| disks | | 2.55 to 2.67 | | | | |
| cores | | 1.55 to 1.72 | | | | |
| lost | 1.3 to 1.5 times a steady job | 1.39 | 1.37 | 1.41 | | |
| spot | 2.0 | 1.53 to 1.61 | | | | |
| doubling | no gain | 1.73 to 1.74, which is no gain | | 1.79 | | |
| replaced | never ends | at 17% after 240 s | | | | |
| noticed | never ends | at 100% after 240 s, without a commit | | | | |

With a cache, 16 workers take 1.04 when steady, 2.31 when mixed and 2.35 when borrowed. A steady job reads and writes each byte 1.1 times, as real workers
do; one lost machine makes that 2.3 and 1.5. Every epoch that was committed was right.

`full_job` ran with `--loaded --gb-each 30`. The coordinator's loop is busy for 3 to 10% of a job at 200 workers, 12 to 15% at 800, and **about 120% at 4,000**,
steady or not. Those are CPU times on a machine with several runnable threads for each core, so they are too high: one job at 200 workers gave both 4% and 8%.

24 real machines of 32 MB with a cache of files were also measured. The same shape is
`unsteady --workers 24 --seconds 20 --scale 0.4 --memory-mb 32 --ample 50 --limit 6.5`:

| one is replaced every | real processes | simulated |
|---|---|---|
| never | 22 s | 22.3 s |
| 10 s | 59 s | 44 s |
| 5 s | 77 s | at 91% after 130 s, in two seeds |
| 3 s | stands at 35% | at 35.5% after 130 s |
| 5 s, with notice and stored data | stands at 99.5% | 51 s |

## The gaps

None of these explanations was tested by itself.

- **Stalls cost more with more workers,** since every wave waits for whoever is frozen. With 16, nobody is frozen half of the time; with 48, a seventh.
  The simulated 48 are slower than the real ones, but that is one seed, and a job of 20 s where the real one has 48.
- **Mixed, borrowed and spot are 4 to 25% too good.** Simulated links are perfectly fair and lose nothing, so a slow link never looks broken.
- **A loss every 5 or 10 s** is near the rate at which a job stops ending, so a small difference in the cost of a scan moves the result far.
- **With notice,** the code differs too: drains were rewritten after 0.5.0.

The runs also showed two things in the engine. Slow disks cost far more than links that are as slow, although the ideal is the same.
And in one log, all 16 heirs of a lost task ran on the one machine that had just joined.

## What went wrong

- At a scale of a quarter, a steady job on a cache took 1.25, though the load was even. At 0.33 it takes 1.04. The cause was not found, and smaller scales are refused.
- A stand-in reserves its link when it takes a wave up, and a cancelled task kept that time. Two runs in eight then took 10 to 13 times the ideal. On a fleet the time is now given back.
- Stored data does not survive `noticed` at the default size: three copies need 90 s to leave a machine, which has 30. So that fleet uses a cache unless told otherwise.

## What the models leave out

- No packet is lost, and there is no slow start and no queue that flows share unfairly. So the 3.6 of 96 workers on busy cores has no counterpart here.
- Cores are a rate of bytes. The event loop and the coordinator take no virtual time, so a coordinator that is busy for over 100% does not slow the job.
- Disks have no page cache, and serve in order of arrival. Heartbeats, time-outs and the windows of pulls are not scaled.
- The ideal counts records only, and ignores their labels (1%). It lets a machine with notice work to its end, and then lose all that it received.
- `unsteady` holds real bytes, about 12 times the data. Waves need 16 KiB of each block for each worker, so its memory grows with the square of the workers:
  10 GB and 15 s of CPU a run for 16, and 25 GB and 60 s for 48. Faults end at the commit.
- Stand-ins are a model of today's protocol. All receivers get a wave when its slowest sender is done, and keep that time even if the driver gives the sender up.
  They give no notice, never report a stuck pull, and read a cache's source without a link. A slow disk or core is only a cap on their speed.

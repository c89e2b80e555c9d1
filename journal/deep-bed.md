# The deep bed

The deep bed is the target's worker at 1/64 of its size and 1/32 of its speed: machines of 2 cores in ten racks, each with one worker of
256 MB, 2 GB of incompressible lines, 600 MB for the worker and the page cache, a link of 312 Mbit/s and a disk of 80 MiB/s.

## Questions that need real machines

One machine cannot give each worker a disk, a page cache and a link of its own, and the simulator has no TCP.

1. On 20 machines: what do the capped links carry when all send to all? And how near does the engine of two passes come, now that its tasks
   grow with the memory, without a fault and when a tenth of the machines vanish under a cache? One pass has to beat that.

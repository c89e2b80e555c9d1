# A large mixture was read and written twice

Severity: minor. Fixed in 0.5.0.

**Found by** an independent tester (a model), with 200 compressed sources on eight workers of 32 MB.

**Cause.** The tester's mixture was not kept, so this is one cause, and perhaps not that one. Sixteen mixtures were tried on real processes, with
records of up to 2 MB in five distributions and repeats from 0.07 to 8. All went in waves but the one that took 7% of each source. A run is
made from whole blocks in memory, so a sample's runs and pulls are small, and a job with pulls under 16 KiB did not go in waves.

**Fix.** If a worker's share of the epoch exceeds its memory, pulls are judged by the size that they would have without sampling. The job
then makes no more of them than one that takes all of its input.

**Test.** `WaveSizing.ALargeMixtureThatTakesLittleOfEachBlockGoesInWaves`.

**Cost.** Such a job makes more and smaller pulls than before. That has not been timed.

**What remains.** Workers of under about 90 MB keep the runs of open waves in scratch files. Those are usually gone before the kernel writes them out,
but a count of system calls shows each byte twice. That may be what the tester saw: with 200 such sources and an epoch of 2.06 GB on disk, the workers wrote 4.31 GB, of which the kernel cancelled 2.23.

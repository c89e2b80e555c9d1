# On slow disks, the healer's question about a dataset derailed a job

Severity: minor. Fixed in 0.5.0.

**Found by** rerunning the case of [an earlier bug](slow-disks-derail-waves.md) on a busy machine. It failed in 6 of 22 runs.

**How it showed.** One of three equal workers was found late after about a minute, and the job was at 30 to 50% where it should have been at 70%.

**Cause.** The healer had a worker list a dataset's blobs. It did so in steps of 64, with a sign of life between them. Beside the job's reads, each blob
took 0.4 s, so the caller gave up after its 5 s, and asked again. After its grace, the healer took that worker's copies for missing, and had them made on the
only machine without one: the same. That worker read eight blocks at a time to confirm them. All its threads then waited for the disk, for 40 s, and its pulls and its
disk's test stood still.

**Fix.** A step has as many blobs as the last one got through in a quarter of a second.

**Test.** `SlowAllOver.../DisksThatAreSlowToListTheirBlobs`. The simulator had missed it for two reasons. Its disk served all calls of one piece of
work in a row, so a small read never waited for the others again. And its tests let the healer finish before they slowed the disks.

**Cost.** Three more hand-overs to a thread for each list.

**Wrong guesses.** I blamed parts of unequal size, then the job's own reads and writes for taking all threads, and then spilling. The stacks of a
real worker showed the healer's reads.

**What is left.** A disk that takes over 5 s for the first two blobs still makes its worker count as silent.

# What it costs the processor to move a byte

## The problem

With links of 100 Gbit/s, cores bind. A job on four large workers took 5.9 CPU-seconds a GB, where a sum of primitives said 2.0,
and the aim was 2.8. One worker on 16 cores moved 1.3 GB/s, and the aim was 4.

Timed runs are on a quiet virtual machine of 32 cores (AMD Zen 3), with 6 GB of incompressible lines of about 300 bytes, one copy,
and all files in `/dev/shm`. Each figure is from a new cluster, and is the mean of its second and third job. `eshuf verify` checked
every epoch. Profiles are from a busy Intel Xeon with AVX-512, since that was at hand. **That misled me twice.**

## Each change

| four workers of 4 GB; each row adds to the last | a job's seconds | its CPU-seconds a GB |
|---|---|---|
| before | 1.57, 1.98, 1.60 | 5.5, 7.5, 5.8 |
| Intel's AES-GCM; wide registers released | 1.58, 1.62, 1.60 | 5.7, 5.8, 5.8 |
| several frames for each hand-over to a thread | 1.46, 1.46, 1.45 | 5.7, 5.7, 5.8 |
| records scattered into their run | 1.22, 1.33, 1.18 | 4.8, 5.1, 4.6 |
| on another such machine: [waves](waves.md), with no socket for a worker's own pieces | 1.23, 1.12, 1.19 | 5.2, 4.7, 4.9 |
| AES-OCB | 1.13, 1.22, 1.14 | 4.6, 4.8, 4.7 |

**The aim of 2.8 is missed.** One worker of 16 GB on 16 cores took 1.78 to 1.92 s at the fourth row. At the last it takes 1.23 to
1.34 s, which is 4.5 to 4.9 GB/s, for 2.8 to 3.1 CPU-seconds a GB. But a lone worker now uses no socket. The better evidence for a
fast link is that among four workers, the event loop went from 0.40 to 0.16 CPU-seconds a GB. That allows about 5 GB/s each way,
and not yet the 12 of a full link.

## The roofline was wrong: memory binds

Saving instructions hardly changed the total. So I timed the primitives again, in 32 processes at once.

| CPU-seconds a GB | one process | 32 at once, two runs |
|---|---|---|
| read main memory in order | 0.05 | 0.27 |
| write it; with stores that pass the cache | 0.07; 0.04 | 0.47; 0.32 |
| gather records; scatter them | 0.14; 0.09 | 0.48 to 0.54; 0.53 |
| scatter them past the cache, through a line of 64 bytes for each cell | 0.07 | 0.32 to 0.35 |
| TCP into a buffer in the cache; into main memory; into the buffer, and on past the cache | 0.21; 0.66; 0.26 | 0.29; 0.84; 0.48 |
| write a new file in `/dev/shm`; read it for the first time; then map it and copy | 0.44; 0.21; 0.21 | 1.2 to 1.4; 1.8; 0.37 |
| on ext4: write; write directly; read cold; read directly | 0.22; 0.03; 0.17; 0.02 | 0.6 to 2.0; 0.04; 0.2 to 0.5; 0.03 |
| CRC of frames; CRC of each record; XXH3 of each record | 0.08; 0.13; 0.09 | 0.13; 0.19; 0.14 |

The cores share about 120 GB/s, and a core that waits for memory counts as busy. At the second column's prices, a job's steps add
up to about 4.5, which is what it takes. Only fewer passes over memory can lower that.

## Scattering

A block was read into memory, gathered into a buffer and copied into its run. But a record's place in the run follows from the
numbers and sizes alone. So a block now comes through 256 KiB that stay in the cache, and each record goes straight to its place.
That saves a write and a read of main memory. Mixtures and rebuilds still read their blocks first, since they may look at the bytes
or leave some out. Keeping the blocks with an index, and gathering at each pull, has as few passes, but is a second form of run.

## The cipher

| CPU-seconds a GB, each way | Zen 3, one process | 32 at once | Xeon |
|---|---|---|---|
| AES-GCM, OpenSSL 3.0 | 0.24 | 0.44 | 0.19 to 0.30 |
| AES-GCM, Intel's ipsec-mb 1.3 (49c04d5) | its fast code needs AVX-512 | | 0.08 |
| AES-GCM, libgcrypt 1.10 | 0.28 | 0.30 | 0.19 to 0.23 |
| AES-OCB, OpenSSL | 0.13 | 0.20 | 0.16 |
| **AES-OCB, libgcrypt** | 0.065 | 0.10 | 0.09 |

I first took Intel's library, which kept the wire's bytes, and which gained nothing on AMD. OCB needs no carry-less multiplier, and
libgcrypt chooses its vector code by itself. [It had been turned down](encryption.md) for a gain of 40%, as a mode that fewer
reviewers know. The gain is now fourfold, and a test compares every short size with OpenSSL. The workers' share of a load went from
2.5 and 2.7 CPU-seconds a GB to between 2.2 and 2.3, and that of a read from 1.8 to 1.7. In a job the gain is within the noise.

## Threads

A thread now goes on for up to 2 MiB while the socket has room or whole frames. Switches fell from 11,000 to 5,000 a GB, and the
loop's time from 0.39 to 0.26. A read went from 1.9 CPU-seconds a GB to 1.6. Storing up to four frames of a blob at once took a
load's loop from 0.34 to 0.18, and left its total as it was. A few packets of a frame are read on the loop itself, which matters
only on real links and was not measured alone. Further loops for a worker's connections were not built, since they would have to
share its runs and pools.

## Checksums, on the Xeon

- ISA-L 2.30 leaves the upper halves of the vector registers in use. A CRC and an XXH3 of each record took 0.68 CPU-seconds a GB,
  and with `vzeroupper` between them 0.22.
- Combining a CRC for each record took 0.05, and with the carry-less multiplier and larger tables 0.03.
- XXH3 takes 0.12 to 0.17 inline. libxxhash's own choice of vectors took 0.24, and a build for AVX2 0.11. Neither was kept.

## Lost packets

On 60 real machines with full links, a wave waits for its last pull. Repeating a lost tail after 40 ms in place of 200 took a job
from 28.2 s to 25.5, in one run each. Only Linux 6.15 and later allow that. Some connections took 1.15 s to open, although a lost
SYN was already dialled again. My reading is that TCP's last ACK was lost: the server speaks first, so both ends then wait. A caller
now dials up to four times, and sends four bytes after 100 ms of silence. That was not measured alone.

## What gained nothing

Encrypting straight from the run into the frame was as fast as copying first. Other distances and cache levels for prefetching
changed nothing.

[Passes over memory](passes-over-memory.md) goes on from here, with stores past the cache and direct I/O.

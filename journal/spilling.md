# Spilling to a slow disk

*This work was taken out before the release of 0.3.0.*

`eshuf shuffle` took 39 s for 2.4 GB of text with 256 MB of memory, on a disk that moves 157 MB/s each way. No shard is final before
the last record is read, and shards are synced. So the floor is one read and then one write: 30.9 s for the 2.43 GB below, or 0.79 of
39 s. The aim of 0.75 lies under it.

## Where the other 8 s went

The spilled runs wait in the page cache. The kernel writes them back late, and then they compete with the output for the disk. Of a
spill of 2.5 GB, 1.1 to 1.8 GB were written although memory could hold it all.

## The rivals

All are in `690ade18`, chosen by the environment. The disk was a stand-in: ext4 on a loop device over a FUSE file that keeps to 157 MB/s,
with a read-ahead of 8 MB and a limit on its dirty pages. It gave 35 to 39 s for the old code, as the real one did. It overlaps reads
and writes less well, though, and spills were always read back from memory. The machine was at a load of over 100, so seconds are a hint.
The input is `prose.txt` 16 times, cold, with four threads. Every run gave the same manifest.

| seconds, and GB written | 3 GB may be dirty, two runs | 200 MB may be | that, and reads and writes share the rate |
|---|---|---|---|
| before | 36.8, 34.7; 3.8, 3.6 | 38.2; 4.9 | 47.2; 4.9 |
| **zstd at level 1, in frames of 64 KiB** | 31.8, 32.1; 2.8, 2.6 | 36.8; 3.9 | 41.0; 3.7 |
| LZ4 | 33.6, 33.6; 3.1, 3.1 | 35.5; 4.0 | 41.6; 4.0 |
| plain, and written back at once | 38.9, 40.0; 4.9, 4.9 | 38.9; 4.9 | 47.1; 4.9 |
| zstd, and written back at once | 37.6, 35.7; 4.1, 3.6 | 37.2; 3.7 | 41.1; 3.6 |

Writing back at once should use the disk's idle direction, and would help data that does not shrink. It gained nothing here, for which
the stand-in may be to blame. It also writes what a large page cache never would, so it was left out.

## When to compress

With everything in memory and four threads, always compressing took 15.5 to 17.1 CPU-seconds, or 11.8 to 13.6 with LZ4, where the
plain run takes 5.7. So a rule must decide.

The first rule compressed once a thread had slept for a third of its time. With 32 threads and no disk that doubled the CPU time, from
9 to 10 s to 17 to 19 s, because the threads sleep as they wait for each other's counts. The rule now counts only sleep inside the
calls that read input, or read and write spills. It limits itself: compressing lowers that share, and stops at a third.
In memory, on the busy machine, it takes 7.2 to 8.4 CPU-seconds with four threads where the old code takes 7.5 to 7.9, and 10.4 to 15.6
with 32 against 10.2 to 14.9.

## Where a frame lies

A run's pieces are read at any offset, and so are the blocks of compressed input. A frame could lie at its plain offset in a sparse
file and need no list, but every frame would be an extent of its own. So each file is only appended to, and a list in memory has 24
bytes for each frame. The lists get a 64th of `--memory`, which covers a spill of 40 times the memory. The rest stays plain. At first
each thread had its own share of that room, and a pipe, which has one reader, used only a 32nd of it.

## On real disks

One run of each on three machines, whose disks were capped at 150 MiB/s.

| seconds, and GB read from the disk | all free memory as cache | 1 GB of cache |
|---|---|---|
| 0.2.0 | 36.3, 35.5, 33.5; 2.5 | 39.3, 39.5, 39.2; 6.0 |
| compressed spills | 32.3, 31.5, 31.6; 2.5 | 40.8, 39.2, 39.2; 5.7 to 6.1 |
| and no reading ahead in them | 31.6, 31.6, 31.9; 2.4 | 33.1, 33.8, 33.5; 3.6 |

With a small cache, compressing gained nothing by itself. The stand-in had hidden that, since it always read spills from memory. The
kernel read 8 MB ahead of each piece, and dropped it again before its turn, so a spill of 1.2 GB cost 3.5 GB of reads.

Where cores bind, the rule costs little. With 9.6 GB in memory, `--memory 2GB` and 32 threads, five runs in turn took 3.2 to 3.6 s,
and 3.1 to 3.5 s in 0.2.0. That release had taken 2.4 s on another machine of the same kind, and I first took the difference for a loss.

*The commit 690ade18 is not in the history. It was joined into 1b4e970, which has the code that was kept.*

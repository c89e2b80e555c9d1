# Waves, the second time

**Partly superseded** by [flow-of-runs](flow-of-runs.md). The barriers between waves are gone, and [splits](splits.md) replaced its detector of stragglers.

## The problem

With data of eight times the workers' memory, 0.3.0 took 102 s where the links allow 52. Each byte was read twice and written twice. At 120 TB its
pieces shrank to 147 bytes. [Waves](waves.md) had solved both, but had their own detector of stragglers, which lost to slow cores. They also kept a
coordinator busy for 12 s of a job of 14.5 s, much of it with sending every order task a new list of runs.

## How a task learns what to pull

| option | why, or why not |
|---|---|
| a list of the finished runs for each wave, as before | Its bytes grow with the waves times the square of the workers: gigabytes on 4,000. |
| workers derive their runs, a source holds a pull until its run exists, and counts who has had it | The coordinator would hardly take part. But a puller could no longer tell a slow source from a run that is not due, and each source would have to learn who is still waited for. It was not built. |
| one list of all planned runs, and with each call the numbers of the ready waves (chosen) | A wave costs one short call for each task. Placing, searching and moving runs are the code that one wave uses. |

A worker that holds a question hears nothing new. So when a task has all ready waves, it is the driver that waits, and it calls when there is another.
That replaced the tick of 20 ms. A slot's wave follows from its number, so what a task reports still holds under a new list or a new driver.

A task now stores a part while it goes on pulling, so a worker needs only one. That makes pieces four to eight times as large as before. Two lanes
became one line: a job gives up its turn when its tasks have all waves, so the next one's start overlaps its last writes.

## One detector

All workers go at the pace of the slowest, so elapsed time tells nothing. Tasks report when they are idle, and `WavePaces` compares the time in which
they are busy. Waiting for the last few sources counts as idle, which is what the first detector lacked. The verdict is one more row of `condition.cc`, and
has the same budget and score as the others. Lesser lateness moves only runs, since a second attempt can cost a lap.

## In the simulator

`fault_times --bed deep --trials 4` has 16 machines at a 40th of the real data and speeds, so the links also allow 52 s. Its disks have no page cache, which
is harder on two passes than real machines are (102 s). One machine is struck before the job, and after one, two and three quarters of it.

| virtual seconds | two passes (032125e) | waves, first form | waves (3840011) |
|---|---|---|---|
| no fault | 132 to 134 | 58.2 to 58.6 | 58.1 to 58.4 |
| link ten times slower | 139, 138, 139, 146 | 65, 72, 77, 84 | 66, 70, 76, 88 |
| disk ten times slower | 138, 167, 151, 138 | 132, 104, 225, 141 | 77, 77, 79, 107 |
| cores ten times slower | 138, 163, 141, 141 | 129, 121, 129, 90 | 86, 79, 79, 77 |
| the driver's coordinator killed | 133, 133, 133, 135 | | 59, 58, 58, 59 |
| killed | 203, 215, 195, 199 | 122, 133, 133, 145 | 204, 489, 559, 506 |
| paused | 201, 225, 195, 201 | 122, 134, 134, 143 | |
| two machines killed | 267, 243, 247, 249 | 203, 200, 199, 195 | |

The last three rows include the copies that the commit needs. In the one trial of the last column that was traced, the exchange ended after 106 s,
and the rest was copies. By then they began beside the job, and this bed's links are slower than the 1 MiB/s that a copy was expected to reach. Since
a copy's limit follows from those that have ended, that trial takes 82 s.

About one seed in twelve has a job in waves. Those seeds have five times the blocks and so get cores five times as quick, since a healthy load
otherwise outlasted the time for a recovery. So the very slowest cores never meet waves there.

## On real machines

On the deep bed's 60 machines, 4c7d332 committed after 58.8 s and 0.3.0 after 101.8 s. It read 1.05 bytes and wrote 1.08 for each stored byte. With a rack
silent after 48 s it took 107.5 s. The copies for the commit competed with the end of the first lap, and the second lap took 25 s at the disks' limit.

## What went wrong

- **Patience of up to 5 s** suits a job whose other workers go on meanwhile. In waves all wait, and a slow disk was left behind only after 13 s. It is now at most 1 s.
- **The verdict lapsed** as the forecast for the rest shrank, and the waves waited for the slow worker again. Now it stays until the worker keeps up.
- **A reader that is steadily four times slower** was never late with any one run, and took a job of 29 s to 48. It now carries its arrears from run to run.
- **A disk that hardly wrote** took 1,226 s once the task's whole share fitted in memory. Second attempts reset the clock of all order tasks, so the slow
  one was on time again, and its rivals were no longer served. Each worker's clock now starts when its task has all waves.
- **As much memory as there is** was wrong for a job that fits: it first used the links and then the disks. A task now gets a sixth of its share.
- **Moving all runs of a late worker** would load its few partners for the rest of the job. An eighth of a lap moves at a time.
- **Workers that stand in for a lost one** read its blocks and send its copies. They seemed late, and moving their runs made the next ones late, until 64% of
  the cells had second attempts. While there are second attempts, work may now take twice as long, as in a crowd.
- **When four of five workers restarted,** the fifth got all second attempts and took a lap for each. A tester (a model) found that seed. A second attempt now
  goes only where its memory is free, and a restart loses only the runs of open waves.
- **A worker that two of four others could not reach** stopped a job for good. Most tasks stood still, so none was slow, and only runs moved, back and forth. A task
  that is stuck for 2.5 s is now judged like one of a single wave.
- **A cancelled job's tasks** used to end by themselves. In waves they held their memory for 10 s, which another tester saw as a stall of the next job. Workers are now told.

## What is left

A job far smaller than the one in waves takes two passes beside it. [Driving at full size](driving-at-full-size.md) replaced the one list of
runs, and says what a job costs its coordinator.

## What it costs elsewhere

Each build had one cluster, so the runs did not alternate. The wide test's later jobs took 4.5 to 4.8 s, against 6.4 to 7.0 for 0.3.0's engine on a noisy
host. The crowd test took 7.5 to 7.7 s against 7.4 to 7.8, and a job of 1,000 records 32.8 ms against 29.7, with overlapping ranges. The simulated crowd
takes 13.4 s, and took 14.4.

## The wide test, in turn with the engine of 0.3.0

Three fresh clusters each, on 32 quiet cores.

| | 1cf08e0 | 85e7993 |
|---|---|---|
| first job, seconds | 23.1, 9.6, 8.9 | 9.0, 9.2, 8.5 |
| next job | 5.6, 5.3, 5.1 | 4.8, 4.9, 4.4 |
| largest worker, MB | 45 to 51 | 44 |

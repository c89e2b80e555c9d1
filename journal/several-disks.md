# Several disks under one worker

**This feature is not in the product.** It was taken out before any release, by the commit "Take out several disks for one machine".

## The problem

A worker took one disk. The manual's way round was a node for each disk, which splits the memory, and makes eight times the workers, so 64 times the flows of an exchange.

## Where the disks are joined

| option | why not, or why |
|---|---|
| A worker id for each disk, in one process | Losses would reuse all that exists, but every planner would need to know that eight holders share a link, a memory and one set of tasks. |
| Stripe each file over all disks | One file is fast, but one dead disk loses every blob. That is RAID 0, which users can have today. |
| A disk's number in each list of holders | It changes stored documents, and coordinators would have to follow moves within a machine. |
| **Whole files on one of the disks, behind the `Disk` interface** | Chosen. The store, the tasks and the coordinator see one disk, and each folder is laid out as before. |

These were argued on paper. The choice rests on a rule that already held: an old disk can lack a blob, but cannot hold a wrong one. So a worker that drops a disk is
a worker with an old disk and new damage, and the healer already handles that. The order of the folders means nothing, and a folder of an earlier release needs no conversion.

No index says where a file is, since it could disagree with the disks. A look-up asks them in turn, beginning where that path was last found.

## A disk that hangs

A look-up asks every disk, so one that hangs would soon hold all threads, with their memory and locks.

| option | why not, or why |
|---|---|
| Restart the worker without that disk | A thread in such a call cannot be killed, so the process keeps its ports and its lock. |
| Skip the disk in new calls, and replace the threads | The tasks that wait keep their memory and turns for ever. |
| **Make each call on a second thread, and leave that behind after 20 s** | Chosen. The rest of the worker then knows only errors. |

A call that is left behind may still write to its buffer, so bytes pass through one that the thread owns. That costs a copy and two switches of thread for each piece. Reads from the page
cache skip both, and a worker with one disk has neither.

## When a disk is dropped

Dropping says "these copies are gone", where a failing worker only says "I do not know". If all disks of many machines fail for a second, as behind one store, dropping at the first error would fail jobs for lack of input.
So a disk goes only when it has failed three tests in a row that another has passed. Until then the whole worker is failing, as before. Nothing on a dropped disk is changed, and it is taken back when it works.

A read-only disk is dropped too. Keeping it for reads would count copies that can be neither synced nor replaced.

## Mistakes at the start

| case | what happens, and why |
|---|---|
| a folder is missing, or was a mount point and is an empty folder now | Refused. It would fill the root file system. |
| fewer folders than last time | Refused without `--fewer-disks`. Going on is safe, but would copy terabytes for a slip in a unit file. |
| one folder twice, or one within another | Refused. |
| one file system twice | Allowed, and its room counts once. |
| another worker's or cluster's folder | Refused. Merging two workers would turn two copies into one. |
| no id on the readable disks, and half are unreadable | Refused. The readable ones may be replacements, and a new id would shut out the others. |
| two folders with etcd's data | Refused. Nothing says which is right. |

## Measurements

In the simulator: 2 machines with ample links and cores, disks of 1 MB/s without a page cache, one copy, and 200 MB from four loaders. `SeveralDisks.*` has a smaller case.

| worker | load, 1 disk | load, 8 disks | job, 1 disk | job, 8 disks | job, 8 disks, one at a tenth |
|---|---|---|---|---|---|
| 577 MB, 32 cores | 234 s | 13.4 s | 144 s | 22.5 s | 26.5 s |
| 128 MB, 8 cores | 217 s | 13.4 s | 118 s | 32 s | 61 s |

Eight disks need 12.5 s for the load, and each got its eighth within 5%. One disk needs 100 s, and was so slow that more was written than was kept.
At first the jobs took 31 and 62 s on eight disks. I blamed the few lanes that write segments, but more lanes changed nothing by themselves (61.8 and 62.0 s), and were not kept.
The cause was that a partition task read one block at a time, and few run at once. It now reads its blocks from all disks together.

Later, a job in waves had few order tasks, each with one or two lanes, and a trace of the disks' calls showed two of eight writing at a time. Such a task now has a lane for each disk, in at most an eighth of its memory.
A quarter gained little more, and a 32nd nothing. A task without waves gets none, since its records would no longer fit.

| worker, data | job, 1 disk | 8 disks, before | after | one at a tenth, before | after |
|---|---|---|---|---|---|
| 577 MB, 32 cores, 200 MB | 135 s | 54.7 s | 23.7 s | 83.3 s | 39.7 s |
| 577 MB, 32 cores, 64 MB | 52.0 s | 18.4 s | 7.3 s | 18.9 s | 11.7 s |
| 128 MB, 8 cores, 200 MB | 117 s | 39.8 s | 33.1 s | 40.4 s | 32.4 s |
| 64 MB, 2 cores, 100 MB | 61.3 s | 67.5 s | 19.1 s | 69.5 s | 25.8 s |

Not tried: at least one partition task for each disk. Nothing was measured on real disks, nor what the extra copy costs.

## What a dropped disk may still hold

A worker that has dropped a disk answers "I lack that blob", as after damage. With one copy, three parts of the coordinator took that for final. A drain ended, a job failed
after 10 s with "add the dataset again", and a reader was told that the epoch was lost, though the disk could come back whole. The job's wait had been written but not tested, and never took effect:
the search for a block struck the worker from its holders first. All three now ask `DroppedDisks`, as does the check for data newer than a restored backup.
A disk that was just unmounted looks empty and is not yet dropped, so a drain has the disks tested while anything is missing.

Counting such a worker as one that cannot tell, in every survey, would have been one change instead of four. But the healer must go on giving it new copies, and that was not tried.

# Disk space: a hint, and jobs that give way

## The problem

Version 0.1.0 added up the free space of all disks, reserved three times a job's size from that sum,
and otherwise placed work without a look at any disk. On eight workers with disks of 100 MB, two of
them killed, a burst of 40 jobs of 7 to 60 MB took 104 s, and 14 of them failed. Reading the code
showed four causes.

- Each coordinator's line of small jobs, and the line of large ones, reserved the same free bytes.
- A worker that refused a write was shunned as failing. So its runs counted as lost and were made
  again elsewhere, while the old ones still lay on its disk. One full disk filled the next.
- Runs could only be made where the blocks lay, so empty workers were of no use to a full cluster.
- Jobs that held runs and lacked room for segments waited for each other, and failed together after 60 s.

## Exact reservations, or a hint

| option | why not, or why |
|---|---|
| reserve bytes on each worker before a job starts | a round trip to every worker for each job, and still not exact: which worker makes which segment is decided as tasks end, second attempts and healing come later, and other programs write to the same disks |
| a ledger of reservations for each disk in etcd | 1,000 entries written at each start and end, and the same gaps |
| a hint at each coordinator, and a way back for a job that is wrong (chosen) | no new message in a healthy job. The disk's own refusal is the only exact answer, so it must be survivable anyway |

The first two were argued on paper, not built.

The hint is what heartbeats say is free, less what this coordinator has just handed out. Subtracting
charges from the latest heartbeat would count bytes twice once they are written. So the room is the
least of what the heartbeats of the last 0.75 to 1.5 s said, each less the charges since then. Nothing
has to be given back, so no path through a driver can leak a reservation. The price is that freed
space is seen up to 1.5 s late.

A disk is named by its host's address and its device number. The kernel's boot id would also join
containers of one host, but machines cloned from one running image can share it, and then a cluster
would refuse jobs that fit. Counting one disk twice only makes a job give way.

## Who gives way

A job gives way when it has had no task under way, for want of room, for 3 s plus the time that it has
worked. That needs no agreement between coordinators, and those with the least to lose go first. My
first draft counted any refusal while the job stood still. That would have sent back every job that
waited for memory on a busy cluster with one full disk, so only idle time counts.

A job that gives way keeps nothing. If it kept its segments, two half-made epochs could block each
other for good. But [nothing may be deleted by name](storage.md), since a late delete could hit a
segment that a later driver has adopted. A segment's name holds the job's number of cells, so the job
goes back in line with one cell more. "Delete the segments with fewer cells" is then true for ever.
The loss is at most one job's work.

## The reserve

Loads and healing leave a twentieth of each disk free, and at most the worker's memory. I first meant
a tenth. A cluster that 0.1.0 could load to 94% would then have refused its data. Without the cap, a
disk of 500 GB that other programs have filled to 96% would take no load at all.

Loads could still overfill small disks, in two ways. Blocks that arrived together each found the same free bytes, and
together ate the reserve. A worker now counts the blocks under way, and one that is in doubt waits for them; refusing it
would have failed loads that fit. And a twentieth of a small disk is less than a segment. I first gave loads a fifth of such
a disk as their reserve, which refused datasets that had fitted before, on clusters with no epoch to rebuild. Now they
leave room for the largest segment that the worker really holds. Workers that share a disk do not know of each other's blocks.

## Results

The same burst, run twice: all 40 jobs committed, in 11 s. Disks refused 5 and 9 writes, against 571
such lines in the logs of 0.1.0, and no job had to give way. These ran on a machine that was busy with
other work, so the times are rough.

The simulator's new fault leaves each disk a different, small amount of room. In 2,000 seeds jobs gave
way 89 times, and none failed for space. A scenario of 30 jobs after the loss of two machines showed
that I had forgotten one user of space: while a dataset lacks copies, its epochs are committed with
three, and nothing removed the third. Once healing did, 1,200 seeds on tight, unequal disks found a
circle: the third copies stayed until the dataset was whole, and took the room that it needed for that.
Now they go when too few machines have room for a block.

## What is left

- A job needs room for its runs and its output at once. One that fits only without its runs could be
  made in several passes over a part of the keys each; it waits instead.
- A job whose dataset lacks copies needs two at its commit. If only one machine has room beyond its
  reserve, the job can be admitted and give way every 30 s. One of those 1,200 seeds ended so.
- The reserve helps only if a segment fits in it. With disks of 20 MB, segments of 3 MB and two of eight
  workers lost from a cluster that was 80% full, healing left no disk with room for a whole segment in 3 of
  7 runs. A segment counted as lost only when its last holder's grace ended, which can be after the dataset's
  repair has begun. Since `f78a593`, healing leaves room as soon as a segment's holders are silent, and eight
  runs of eight passed.
- A load with three copies on four machines can fail just short of full, when two disks reach their reserve
  before the others. Filling 98% of the room failed once in three runs, on a busy machine.
- Admission does not know what healing is about to write. Healing wins, and the job gives way.

## Disks that fill unevenly

Once loads kept strictly out of the reserve, a load that needed 95% of four small disks failed now and then: two disks were full
while the other two had room, and a block needs three. The placer kept first, second and third copies even, but each kind apart,
so the errors added up. Third copies now even out each worker's total. In 80 pairs of such loads on ample disks, the fullest worker
got at most 20.7 MB where it had got 22.0, against a mean of 18.4. It got more than such a disk holds in 22 pairs, where it had in
37. A load still does not know what earlier loads left on each disk, and with 14 blocks to a disk no placement is sure to fit. So
the test of a full cluster now loads less, and fills the disks as far as before with files of its own.

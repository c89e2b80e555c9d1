# Room for rebuilds: an account of each loss

## The problem

Room was kept for 1.25 times the average loss of equal disks and racks. The figure lived in the healer's memory, reached admission through the workers' heartbeats,
and did not bind copies. An independent tester (a model) showed six ways in which `health` passed and epochs were unreadable after two losses. Three earlier fixes had each changed a factor.

## Options

| option | why not, or why |
|---|---|
| All data must fit on the survivors at all its copies | It needs only sizes. But four machines could then be 50% full, and six 67%. |
| Let a rebuild delete spares | It holds the most. But it needs an exception to the rule that no wanted copy is deleted, and a reader would wait for the healer. |
| Bound each loss by the bytes on each machine | Four machines could be 67% full, and six 80%. It is used among more than 32 machines or racks, where it costs a few disks. |
| Keep each epoch's holders in its record | 10,000 epochs on 800 workers would take some 80 MB of etcd. |
| Sum the bytes by their holders, and try every loss (chosen) | It is exact. 10,000 epochs on 800 workers in 20 racks make 1,010 sums and 214 losses. |

Only the last was built. The others' figures are calculated.

## Judging a job before it is placed

The survivors of a loss must hold each segment once. A first copy either lies on them or must be rebuilt there, so it costs them its size wherever it goes.
Admission therefore needs no guess of the placement, and the driver needs no new rule. Only spares differ by place, and each is checked as it is made.

A job counts with its size from its start until the healer's account covers it, and every worker has been heard since. That replaced a timer.
Small jobs start without asking other coordinators. Where that could give room out twice, they go through the compare-and-swap of large jobs.

## What a cluster holds

Real processes on disks of 320 MB took epochs until one waited, once for each column. The earlier figures are from [another run](bugs/healing/full-cluster-loses-both-copies.md).

| machines | 3 | 4 | 6 | racks of 2, 2, 2 | racks of 3, 2, 1 |
|---|---|---|---|---|---|
| before | 58% | 76% | 87% | 59% | 42% |
| now | 66% | 79% | 89% | 57% | 28% |

I had expected all to hold less. Equal machines hold a little more, since the old slack of a quarter was kept for every epoch, and the runs of only one are ever on the disks.

## What failed

- I first charged a job all its copies, as if every spare lay on the survivors. With three large disks beside five tiny ones, jobs then waited although their spares would have
  gone elsewhere. A spare is now charged by its chance to lie there, which cannot cost an epoch: one that would take the room is not made.
- I first kept the reserves and a quarter of all lost bytes as a margin. Simulated clusters then refused epochs that fitted. The margin is now half of the reserves, or a quarter of
  the largest epoch. After lost racks it is still the larger one, or datasets do not get their copies back.

## Where the time of rebuilding many epochs goes

`test_the_last_of_three_full_racks_has_room_to_rebuild_every_epoch` gives 18 epochs of 30 MB 30 s, and passed that limit under extreme overload. These are single runs on a busy machine, from the coordinator's log:

| the cluster's cores | a rebuild | between two | all 18 |
|---|---|---|---|
| 32, at a load of 100 | 0.2 s | 0.04 s | 5 s |
| 2, beside 16 spinners | 0.6 s | 0.4 s | 20 s |
| 2, beside 36 spinners | 1.8 s | 1.1 s | 10 were done after 30 s |

I had expected a pause after a failed rebuild, or a wait for room. There was neither: no rebuild failed, and each followed the last at a steady pace. Both parts grow with the overload, as a chain of calls does
that each wait for a core. Epochs take turns because room is kept for the runs of only one. The 15 s of grace for the lost workers pass before the test's clock starts.

## What remains

- A job still reserves runs that waves never write, and a running job counts in full beside what it has written. Both only make jobs wait.
- A task's charge against a disk's free space is still forgotten after a second or two. That is only a backstop now.
- A load learns of a new job, and a job of a load's blocks, about a second late. `health` tells if that has taken the room.

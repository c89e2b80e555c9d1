# A cache's shares follow the links

## The problem

Each worker was given the same bytes of a load. A cache has one holder for each block, so with links of 1 : 2 : 4 the slowest must send 2.3 times its part in every epoch, and no
engine can make up for that. The load from a store waited for those links too. A machine that joined got nothing until the next grant, after up to 30 s.

## The options

| option | why not, or why |
|---|---|
| Whoever is free takes the next unit | Only argued. Equal machines would get shares as uneven as their noise, and every epoch ends with the fullest. |
| Shares by the speed of reading | Used if nothing better is known. Coding costs about 9 CPU-seconds a GB, so cores often bind a load where links bind its epochs. |
| Shares by a test of the links | Chosen for caches. It costs a second, and at most a tenth of one epoch's bytes. |

In the test, each worker fetches filler from 12 others at once. A request doubles until it meets 50 ms of queue. A plain stream was set aside on paper: it would leave seconds of queue
on a slow link, ahead of the heartbeats. Speeds within a factor of 1.4 of their group's median get the same weight, which keeps equal machines equal. The client then
deals units as workers have room, and holds one back only from a worker that would pass its share. Units of a cache became smaller, since they are the grain of the shares.

## The figures

`python -m bench.epoch.unsteady --preset small --load-only`: 16 machines with 40 MB each, on capped links. The ratio is what the fullest link holds, for its share of all links' speed.

| fleet and source | ratio before | after | load before, s | after |
|---|---|---|---|---|
| 1 : 2 : 4, files | 2.25 | 1.08, 1.13, 1.03 for three seeds | 0.8 | 2.1 to 2.5 |
| 1 : 2 : 4, a store, where the links allow 20 s | 2.26 | 1.03 | 45.9 | 22.5 |
| equal, files | not run | 1.00, 1.00, 1.00 | | 1.8 to 2.9 |

The machine was busy, so the seconds of the loads from files say little, but the test's second shows in them.

At first, a worker that had its filler within half a second gave no speeds. On links of 200 Mbit/s with 150 MB each, those were just the quickest, which then got a mean share: 1.56.
With their rough speeds it is 1.15. If most workers end so soon, the test is still ignored, since it would measure noise. At 400 Mbit/s, where the links carry that epoch in 3 s, the shares were equal.

## What was left

Copies that a client sends still go by bytes, unless a worker has four times its share of the calls. A lower factor would take blocks off the [fixed sets](few-sets-of-holders.md), and the
healer would even them out again. With three copies, a job can choose a quick holder anyway.

Speed raises a share only up to a third of that disk's free space, which leaves room for an epoch and its spares. A quick link once filled a small disk, which then had no room for the
segments that its speed would have earned. An even share can still fill one. A worker refuses what would use its reserve, and the healer moves a cache once one disk fills long before another.

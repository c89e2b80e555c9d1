# Notices beside jobs

## The problem

`bench.epoch.unsteady noticed:5` did not commit in 160 s, and notices ran out beside jobs. Nobody knew what either waited for.

## What the links allow

One of 48 machines leaves every 5 s with three shares of the dataset. That is 144 MB/s of copies, on links that carry 240 MB/s in all. The job gets the other 96 MB/s for its 11.5 GB,
and each leaver takes a 48th of what it has done. So full links would end it after 240 s × ln 2 = 166 s, and 93% of them after about 220 s. **No exchange could have committed in 160 s.**
The benchmark's ideal of about 50 s leaves the dataset's copies out.

## On real processes

One run had 48 workers with 36 MB each and links of 6 Mbit/s, which keeps those ratios. The machine was overloaded, so the figures are rough.

- The links carried 75% of their capacity. About 30 senders were full, while new machines have little to send. The copies need 60%.
- The job waited for nothing but the links. It reached 57% after 180 s, and stood between 45% and 56% until 330 s, since the leavers took as much as it gained.
- 46 of 60 notices ran out. All drains waited for their data, and none for the job. The healer was mostly two to five machines behind. No block was lost.

## In the simulator

With `churn_sweep --only 5 0 0 --jobs --remove-epochs`, 27 of 117 notices ran out in six seeds. In the seed that I traced, the late drains had copied their blocks in about half of the notice, and then waited for the job to let their worker go.

`--only 10 0 0 --machines 24 --bytes 48000000 --blocks 800 --seconds 330` is nearer to the benchmark:

| capacity | job | runs | notices that ran out | blocks lost | epochs |
|---|---|---|---|---|---|
| 2 | no | 1 | 16 of 30 | 0 | |
| 2 | yes | 2 | all | 0 | 0 |
| 1.67 | no | 1 | 20 of 29 | 0 | |
| 1.67 | yes | 2 | 55 of 58 | 4 and 2 | 0 |

So notices also run out without a job, and below twice the capacity a job beside them costs blocks. Jobs yield only to last copies here, since a notice is no loss.
The pause of jobs has no part in that. Seeds 1 to 3 at 1.67 times lost 2, 10 and 8 blocks before it, and 2, 4 and 8 with it.

## What failed

The healer copies for all drains at once, so I guessed that none ends before the whole backlog does. Copying for the oldest drain first changed nothing in the four cases above,
and in the smaller one 39 of 116 notices ran out. It was not kept.

Pausing jobs for a drain that is behind is untried. It might save the blocks, but it cannot end the job.

## A second look

A trace of `churn_sweep --only 2 0 0 --jobs --seconds 60` showed three things that a notice waits for:

- Copies for drains keep to the fixed sets, so sources queue at a few receivers, and one large segment holds up both of its links. They made 45 copies a second where scattered ones make 75.
- An epoch's rescued segments are listed only once none is left on a leaver alone. With a notice every 2 s that moment may never come.
- A task that is handed on keeps running unless it is in waves, so its worker is not let go. It then leaves segments there, which need two copies each.

| three seeds | drains that ended | that ran out | epochs |
|---|---|---|---|
| as it is | 12 | 34 | 6 |
| copies are scattered once two machines have notice | 17 | 30 | 4 |
| rescued segments are listed beside the copying | 8 | 35 | 5 |
| both | 25 | 27 | 6 |
| the listing, and a leaver's tasks are cancelled at once | 39 | 14 | 6 |
| all three | 63 | 3 | 2 |
| all three, but tasks get 5 s | 37 | 21 | 4 |

With a notice every 5 s and `--remove-epochs`, all three took the notices that ran out from 17 to 12 in two seeds, and the epochs from 3 to none. So the drains gain mostly what the jobs lose, and none of this was kept.
The bed is also short of links: they have twice what the dataset needs, and each epoch that is kept needs a third of them more.

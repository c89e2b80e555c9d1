# Losses in a row

*The pause of jobs is superseded by [shared-links](shared-links.md), and the plans by [a-standing-queue](a-standing-queue.md).*

## The problem

After [no-quiet-moment](no-quiet-moment.md), sudden losses still took blocks at twice the capacity that the copies need: in 5 of 12 runs of `churn_sweep` with a loss every 5 s, and in 6 of 9
with one every 7 s beside a job. Such counts cannot tell two designs apart. So the sweep now also gives the *risk*: at each loss, the share of the machines that hold a last copy, summed over the run.

A trace of every copy showed that the healer made 10 copies a second on links that carry 40. These were the causes:

- A copy to or from a vanished machine kept its place at the other end for 3.4 s.
- Copies that found the blob already there took no time. Beside those, all others seemed to dawdle, their receivers were marked as slow for 20 s, and every copy queued at the one new machine.
- All blocks of the same holders went to one machine, so two losses left it with more last copies than it could send before a third.
- Between two plans the healer saved the document, for 1 to 3 s on full links. It also planned anew whenever a grace ended that it was not waiting for.
- Once one block was lost, each survey waited for every vanished machine, and more were lost.

## What is possible

A loss is noticed after about 0.8 s, and the new plan runs at 1.4 s. In a gap of 7 s a link carries 17 blocks, and a machine's share is 98. So new machines stay nearly empty for a minute, the old ones grow to 170 blocks,
and their links bound the healing. I modelled that with flows that share links fairly and 93% of each link, over 200 or 300 runs. With the rule that was chosen, the risk was 0.24 at 1.7 times the capacity, and 0.09 at 1.8.
**Twice the capacity is therefore near the edge,** for any healer that waits out the first loss's grace and cannot move data to new machines in between.

| in the model, at 1.7 times | risk |
|---|---|
| **four copies from each source, to the emptiest machine with fewer than four** | 0.24 |
| with fewer than five | 0.37 |
| last copies to the idlest machine, not the emptiest | 0.38 |
| other copies may arrive beside a last copy | 0.37 |
| last copies cut short the others from their source, and emptier holders are preferred as sources | 0.18 |
| two copies from each source | 0.13 |

## In the simulator

Six or nine seeds each, so only large steps mean anything. Each row includes those above, within its setting.

| a loss every | step | risk | runs that lost blocks |
|---|---|---|---|
| 5 s | before | 0.86 | 3 of 6 |
| 5 s | copies end at an overdue heartbeat; no fixed sets | 0.38 | 0 of 6 |
| 5 s | emptier machines are preferred | 0.08 | 0 of 6 |
| 5 s, at 1.7 times | the same | 1.8 | 3 of 6 |
| 5 s, at 1.7 times | no save between plans | 2.8 | 4 of 6 |
| 5 s, at 1.7 times | an overdue heartbeat counts as the second loss | 0.8 | 1 of 6 |
| 5 s, at 1.7 times | the emptiest *free* link, in place of a weight | 0.2 to 0.7 | 0 or 1 of 6 |
| 7 s, beside a job | all of that | 1.36 | 4 of 6 |
| 7 s, beside a job | at most a quarter of the receivers count as slow, and one that does is better than a queue | 0.35 | 1 of 6 |
| 7 s, beside a job | no plan at the end of a grace; a job's top-up stops when losses pile up | 0.04 | 2 of 9 |

The last row flatters. On the exchange of half an hour later, 18 seeds gave a risk of 0.24, and 3 lost blocks. I do not know how much of that is chance. At three times the capacity the risk was 0 in 9 seeds.
Without a job, none of 40 runs lost a block with a loss every 5 s.

Skipping the save shows no gain by itself. It stays because the trace shows the idle seconds that it removes.

## What failed

- **A strong weight for emptiness** sent eight copies at once to the newest machine. Each held a place at its source at half the speed, and the risk rose to 2.5. Barring the fullest machines fails for the same reason.
- **Two copies from each source** halves the risk in the model, and gained nothing in the simulator, where each copy also waits for three messages on full links.
- **Cutting other copies short for last copies** raised the risk from 0.33 to 0.59, at 1.8 times.
- **No pulls at all during a rescue** took the risk from 0.35 to 0.10, in a trial whose signal had no delay. See [below](#pausing-jobs) for what came of it.
- **Holding jobs back for a notice that is 5 s old** changed nothing: 17 of 25 notices ran out, against 18 of 26. Their workers keep order tasks that seemed to fit in the notice, and then have segments to hand on.
- **Counting a notice's age** in `MustHandOn` changed no figure of `churn_sweep --only 5 0 0 --jobs --remove-epochs`, since those jobs have no waves, and only tasks in waves are handed on for a notice.
  With the other tasks too, 26 of 109 notices ran out in six seeds, and 33 of 114 if all were handed on at once, against 27 of 117. So handing tasks on sooner does not help.

## Pausing jobs

One pull from each worker still took much of the links. Now the healer's heartbeat replies tell large jobs to begin no pull while it moves last copies of blocks and losses have taken one worker in 64.
That needs two losses more than 2.5 s apart and within a minute, so one loss or a restart never raises it, and it ends a minute after the last loss but one. A worker forgets it after 1 s, and a coordinator after 3 s.
Small jobs and the rebuilds for readers go on.

These are runs of `churn_sweep --only 0 7 0 --jobs --seed N`. Counts of lost runs are noisy, so compare the risk.

| a loss every 7 s, at twice the capacity | seeds | risk | runs that lost blocks |
|---|---|---|---|
| before | 160 | 0.24 | 34 |
| a pause for last copies only, which outlasts them by 0.5 s; by 3 s | 48 | 0.14; 0.09 | 9; 5 |
| a pause for all urgent copies | 48 | 0.08 | 5 |
| only a job's top-up ends at once | 48 | 0.18 | 7 |
| **that, and the pause for last copies** | 160 | 0.08 | 15 |
| the top-up, and the pause for all urgent copies | 160 | 0.04 | 8 |
| that, and no top-up before the commit | 60 | 0.05 | 3 |
| a pause whenever losses pile up, even with nothing to copy | 60 | 0.02 | 1 |
| no job | 48 | 0 | 0 |

I had expected the pause for last copies to be enough. But the next loss makes its last copies from the third copies that are still missing, so a pause for those halves the risk again.
Its price is too high: at three times the capacity, where nothing is lost either way, jobs committed no epoch in 48 runs, against 38 before. With the pause for last copies they committed 16 in 18 runs, against 12.
The top-up was a surprise: once called off, it awaited its copies and saved the document, for up to 14 s beside the healer. The last pause in the table would stop all large jobs in steady churn, so I left it.

**The loss is not closed.** Even with the wider pause, most of what remains comes with the second loss of a run, before any pause. In the two runs that I traced, the healer's plan came 2 s after it and not 1.4, and the pulls that were open went on.
In one, a copy that found its blob already there again made the next ones seem slow. Leaving such copies out of the comparison gave 0.042 against 0.050 in 112 seeds, which is too little to tell.
Cutting open pulls short is untried.

On real processes, two of five workers were destroyed 6 s apart beside a job of 120 MB, on links of 6 Mbit/s. These are single runs on a busy machine, and every epoch had the right bytes.

| | before | with the pause |
|---|---|---|
| the job, from its submission | 135 s | 136 s |
| last copies made in a second | 2.3 | 2.9 |
| the same, with two of four workers lost, at 4 Mbit/s | 1.1 | 1.1 |
| one small job meanwhile | 0.1 s | 0.1 s |
| the median of 40 small jobs that one team submits at once | 6 s | 33 s |

A long queue of small jobs has the priority of a large job, and so pauses too. That stays, since it can fill the links as well. Its tasks then seem to stall, and 11 were split for nothing, against 1.
With four workers the last copies took 90 s, and the job went on a minute after the first loss.

## The price

A scattered block has a set of holders of its own, so a large simultaneous loss is likelier to take some block until the healer has regrouped them. Hence this happens only once losses have taken one worker in 64.
The sets heal a loss over about 32 links, so a larger cluster has links to spare.

Since an overdue heartbeat counts as the second loss, one worker that pauses for 1.3 s while a rack restarts has that rack's blocks copied. On real processes the copying went on after the pause, until the rack was back.
The surplus was gone 4 s later.

## Beside it

- **Spares** go at full speed once three epochs lack them. With two as the bound, the third job in a row took nearly twice as long, and a drain stood behind segments that were already under way.
- **Evening out** times five calls to each worker first. That finds a worker that crawls, and not one whose link is merely slower.
- **Room for lost segments** was shared out over all machines, the silent ones too, so second copies took it after the loss of two racks. It is now shared over those that take data.
  The two cases of `test_lost_racks.py` then passed in over 30 runs out of as many, and the program before failed in all of 4.

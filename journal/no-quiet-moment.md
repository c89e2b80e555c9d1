# Healing without a quiet moment

## The problem

On real processes, notices every 2 s and losses every 10 s both damaged datasets on links that could have saved them. No drain ended
while machines joined, and nobody was forgotten while others left. All had one cause: the healer treated each change of any worker as the
end of all that it knew, and did its work between changes.

`churn_sweep` shows it in the simulator, with 12 machines, 400 blocks and links of twice the capacity that the copies need on average.
With a notice every 1, 2 or 5 s the old healer ended few drains in time: none of 89 at one a second, and none of 44 at one in two seconds.

## The steps, and what each gained

The figures are blocks lost of one dataset in two minutes, for one seed, so small differences mean little. Each row includes those above.

| step | a loss every 5 s | 7 s | 10 s | notices every 2 s that ran out |
|---|---|---|---|---|
| Before | 114 | 66 | 10 | 44 of 44 |
| Last copies at once; a fair line of holdings; drains judged by their own surveys | 73 | | 68 | 12 of 46 |
| Copies outlive their plan; levels overlap; no grace while losses pile up | 23 | 6 | 0 | 0 of 54 |
| An overdue heartbeat counts while others go; last copies leave the fixed sets for free links | 0 | 42 | 0 | 2 of 48 |
| Losses of the last minute count as piling up; nothing begins beside a last copy | 0 | 0 | 0 | 0 of 56 |

My guess was that the grace and the waits for departed machines were the whole fault. The first row shows otherwise. A copy shares its link with
others and takes seconds, and each plan waited for its slowest copy at each level and at each change, so a quarter of the links was used.
Without those waits, `heal_times` uses 96% of the links in place of 67%.

## What failed

- **Listing the rescued copies at every change,** if the document is small. Beside a slow receiver each saving took 3 s, and the last copies got a quarter of a second between them.
- **Giving up a copy at the coordinator alone.** The worker kept its frame while it tried each vanished source, and the next copies stalled for 10 s. That lost blocks in 8 of 30 seeds of
  `Notice.NoLastCopyWaitsForASlowReceiver`, and in none once a worker ends a copy whose caller has gone.
- **Hurrying for every holder that does not answer.** On disks that are all slow, most holders miss a survey, and the healer added to the overload. One that is still heard keeps its grace.

## What is left

Over ten seeds, sudden losses damaged the dataset in 3 runs at one every 5 s, in 2 at 7 s, and in none at 10 s. With three times the capacity, none did.
A new machine is empty, and nothing evens out the disks while copies are missing. So the old machines come to hold twice their share,
and the likely limit is their links, when several of them are lost in a row. Choosing emptier destinations has not been tried.

Spares have a gate of their own beside large jobs, of the same small size. Epochs that follow each other without a pause still outrun them.
A drain also still waits for the jobs that were running when its last copy moved. With `--jobs` and a notice every second, 86 of 89 notices ran out, with no block lost.

## What an independent tester (a model) found

- **A drain held up deletions.** It surveyed each holding that was being tidied, and a survey revokes the permits to delete. A scenario that waits for a moved
  copy to go failed in 3 of 12 seeds, and in none of 24 once the drain relied on the last look.
- **Jobs gave tasks to a disk that was known to hang,** and each attempt took 12 s to find that out. That, and not the healer, made three jobs on full disks
  miss their minute in 1 of 400 seeds. None of 305 did afterwards.
- **Jobs took the links from last copies,** and a job's top-up repeated the healer's copies: up to 78 of 394 blocks had four. With three times the capacity and a
  loss every 7 s, 4 of 16 runs lost blocks. Without the top-up 2 did, and none once the healer's heartbeats also cut each task to one pull. With twice the capacity
  that gains nothing that 16 seeds can show (6 of 8 before, 10 of 16 after), and neither does stopping the pulls altogether.

**Why twice the capacity is not enough.** The seconds do not go into noticing a loss: where I measured, beside a job, the links of the old machines were about 90% busy sending.
A new machine can take only 17 blocks between two losses, and its share is 98. So half of the machines have little to send, and the old ones grow to 200 blocks.
All blocks of the same holders go to the same new one, so two losses left one machine with 64 last copies, which is 27 s of its link. `churn_sweep --only` shows that.

| tried, with a loss every 5 s | runs of 20 that lost blocks | most blocks lost |
|---|---|---|
| Nothing | 6 | 80 |
| Third copies also leave the sets for free links | 4 | 78 |
| That, and machines above 1.1 times their share count as busy | 4 | 62 |
| No fixed sets for urgent copies | 5 | 117 |
| No third copies for machines above 1.3 times their share | 4 | 35 |
| No urgent copies at all for those, and no fixed sets | 6 | 11 |
| Ordinary copies may arrive beside a last copy | 3 | 88 |

None closes the gap, so none was kept. The last but one makes the losses far smaller, but gives up the sets, which guard against large simultaneous losses.

## The bound, and a second try

The paragraph above blames the old machines' links alone, and that was wrong. I modelled an ideal healer on the same 12 machines and 394 blocks. In each step every machine sends one block and
receives one, the blocks with the fewest copies go first, and each goes to the emptiest free machine. After each loss, all links stand idle for a while.

| a loss every | idle after each | runs of 100 that lost blocks, at twice the capacity |
|---|---|---|
| 5 s | 0 or 1 s | 0 |
| 5 s | 2 s | 31 |
| 5 s | 2.5 s | 67 |
| 7 s | 1 s | 0 |
| 7 s | 2.5 s | 11 |

So twice the capacity is enough if the links idle for a second at most, and the real healer behaves as if they idled for nearly two. Its logs show where. It plans anew when a holder goes, and again when an earlier loss's
grace ends. Between two plans it saves the document and surveys, on full links, and either can hang on a machine that is dead but not yet missed. The first loss waits out its grace. And the healer
changed coordinators in mid-rescue, for 3.5 s without a copy, because each coordinator is often a moment ahead in counting machines. That last one is fixed: a rival must now be ahead for the whole pause.

| tried while losses pile up | runs that lost blocks, a loss every 5 s | every 7 s, beside a job |
|---|---|---|
| Nothing | 6 of 24 | 10 of 16 |
| One healer throughout (kept, and in all rows below) | 7 of 32 | |
| Copies end when a heartbeat is overdue; no new plan when a grace ends | 9 of 32 | |
| That; no saving between plans; ordinary copies arrive beside last ones | 10 of 32 | |
| That; no fixed sets, and the emptiest destination | 4 of 32 | 7 of 16 |
| That; any machine's loss ends a plan | 6 of 40 | 7 of 16 |

These counts cannot tell the rows apart, so the trials were committed and taken back. What is untried is a healer that goes on with its old plan while it makes the new one.

## Rescues beside the new exchange

The new exchange lets a slow pull make way for another, and gives a worker several tasks. Both got round the rule of one pull during a rescue.
These are the simulated runs that lost blocks, with a loss every 7 s beside jobs (`churn_sweep --only 0 7 0 --jobs`, seeds from 1):

| during a rescue | three times the needed capacity | twice |
|---|---|---|
| a window of one pull, which slow pulls leave | 8 of 64 | 8 of 16 |
| **one open pull, however slow** (kept) | 3 of 64 | not run |
| no pull at all | 0 of 64 | 4 of 16 |

No pull at all is the safest, but the same signal is on whenever losses pile up, so jobs would stand still in steady churn. A signal of its own for last copies would allow it. That is not built.

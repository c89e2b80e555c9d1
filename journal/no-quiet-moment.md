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

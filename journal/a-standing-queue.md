# A standing queue of repairs

## The problem

With a loss every 5 s at twice the capacity, [the healer](losses-in-a-row.md) lost nothing to random victims. But if the oldest machine went each time, or the one with the most last copies,
all 24 simulated runs of each lost blocks, about 50 a run. So did real processes. `churn_sweep --victim` now chooses such victims.

## What an ideal healer loses

If the oldest of 12 machines goes, each gets blocks for 12 gaps. So all together hold at most 78 times what a link carries in a gap, and three copies of everything need 92% of that at twice the capacity.

I modelled 394 blocks and 30 losses of the worst machine. In each step every machine sends one block and receives one, the blocks with the fewest copies go first, and each goes to the emptiest free machine.
A loss is noticed after three steps, or 0.9 s. Full links make 16.4 steps in a gap. These are the runs of 40 that lost blocks:

| steps in a gap | third copies in any order | those of the fullest holders first | **those of the largest pair of holders first** |
|---|---|---|---|
| 16 | 0 | 3 | 0 |
| 16, but idle for three after each loss | 40 | not run | 0 |
| 15 | 1 | 40 | 0 |
| 14 | 39 | 40 | 0 |
| 13 | 40 | 40 | 2 |
| 12 | 40 | 40 | 40 |

So **an ideal healer loses nothing on this schedule,** and the order matters as much as the idling. What a loss leaves to one machine is the blocks that it shared with the victim alone.
Keeping all those groups small needs 80% of the links, where any other order needs over 90%.

## The design

- A source takes its next blob only when it has room for one (`heal/repair_queue.h`), from its largest group (`heal/send_order.h`).
- When a holder goes, the look ends but its queue stands. It strikes the lost workers from its survey, takes on the blobs that they held, and copies on during the save and the next survey.
  The next queue takes over its copies. A queue does not stand while a more urgent holding waits, during a drain's save, or beyond about 4 million blobs in all.
- While losses pile up, a new machine takes one more stream than the others, and third copies go beside last ones.

## What each step gained

These are runs of 150 s with the worst victim. Each row includes those above.

| step | runs that lost blocks | blocks a run |
|---|---|---|
| before | 24 of 24 | 54 |
| the queue, its order, and standing | 6 of 6 | 44 |
| copies under way are taken over at once, and speeds are compared across plans | 6 of 6 | 36 |
| third copies go beside last ones | 1 of 6 | 0.5 |
| one more stream for new machines, and the rest | 7 of 48 | 2 |

The last two rows cannot be told apart. The extra stream took the risk from 0.69 to 0.45 at 1.9 times the capacity, in six runs.
Without the third row the fourth gained nothing: 6 of 6 runs lost blocks. A copy whose record had been forgotten was asked for again and took no time, so that all others seemed slow, and a quarter of the receivers got nothing for 20 s.

Real processes showed the same false verdict for another reason. After lost packets one copy takes 3 to 6 s while its neighbours take one. A receiver is now slow only if no later copy has overtaken,
and while losses pile up it gets one copy at a time to prove otherwise.

With steady notices, the healer copied only what some drain waited for, and so never the blocks of machines whose notice had run out. It now makes all missing copies once losses pile up.
At 1.67 times the capacity beside a job, that and [the shared links](shared-links.md) took the runs that lost blocks from 6 of 6 to none of 6. Nearly all of those notices still run out.

## What failed

- **Sending each blob from the source that took it,** however busy. With a hundred small datasets the first few workers sent everything, and drains ran out. The least busy holder sends it now.
- **Two, three or five streams from each source, five to each receiver, and two or six for last copies.** None was better than four.
- **Steps of 64 kB,** so that real links drop no packets. In one run it lost blocks where the usual steps did not.

## What is left

The real healer gives a new machine 14.5 blocks in a gap, and a holder can save about eight last copies before the next loss, where the model saves thirteen: those begin beside four copies that are already on their way.
So with these victims twice the capacity is the edge. At 1.9 times nearly every run loses blocks, and at 2.2 none of 12 did.
On real processes and a very busy machine, with the oldest victim at twice the capacity, one run of 30 losses kept all blocks, and one lost 2 of 480 at the 24th. [The manual](../docs/copies.md#machines-that-keep-leaving) has the figures.
Untried are smaller units than a block, which would let a last copy overtake, and resuming a copy from another holder when its source vanishes.

## A second attempt at twice the capacity

**Last copies take the link.** These are runs of 130 s with the worst victim. At 1.9 times the capacity the healer lost about 10 blocks a run.

| at 1.9 times, four runs | blocks a run |
|---|---|
| three, six or ten last copies from a source, in place of four | 20, 21, 12 |
| two or three streams for all copies | 17 to 19 |
| no third copies beside a source's last ones | 43 |
| destinations that even out the sum of a block's holders' bytes | 19 |

Each knob by itself made things worse, and I took the healer for a local optimum. Two had to move together. More streams at the source did not help while the new machines counted as full, for the last copies then went to the oldest ones, which go next.
With twelve last copies from a source and eight to a receiver, none of four runs lost a block even at 1.85 times. But on idle links that crowds the first last copies onto the new machines.
So a last copy now ignores the other copies at a receiver. At 1.88 times, 2 of 8 runs then lost blocks, where all 24 did at 1.9 before. Workers of 192 MB or more sent twelve at once already.

**The healer still changed hands.** At twice the capacity that gained nothing: 4 of 48 runs lost blocks, before and after. In two of those all links stood idle for 3 s.
A rival relieved the healer without its pause if the healer heard under half of the machines. After 13 losses that is always so, since lost machines count for ten minutes. The rival must now also hear half as many again.

**What is left** are the first three losses. The first waits out its grace, so the links are idle until the second. The fixed sets can then leave one machine with 13 last copies, and its link carries under 14 before the third.
That takes one to four blocks in about one run of 30. With both changes 2 of 48 runs lost one block each, where 4 had lost 26. The ideal healer above begins at the first loss, and so loses nothing. Only giving up the grace for restarts, or more sets, would close this.

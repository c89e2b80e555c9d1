# A full cluster cannot rebuild the segments that lose their spares too

Severity: failure. Fixed in 0.6.0.

**Found by** a developer (a model), from reading, and confirmed on real processes.

**How it shows.** Four workers with disks of the advised size took 29 epochs, until the next had to wait. Two were killed, and with them 24 of 116
segments. Nine were rebuilt, and then the disks were full. `health` named the lost blobs. Once the disks had grown, all were back in 5 s.

**Cause.** [Room for rebuilds](no-room-to-rebuild.md) is kept only for epochs without spares. The others have just the reserve of up to 5%.
On M machines, two hold both copies of 2 / (M (M - 1)) of the segments on average: a sixth on four. The same should hold for few racks, which was not run.

**Fix.** If L of M machines or racks may be lost, an epoch with c copies loses C(L,c)/C(M,c) of its segments. That room is now kept for every epoch: 42% of an epoch's size on four
machines, 12.5% on six, and nothing to speak of on 100. A rebuild could instead have deleted other spares, which needs an exception to the rule that no wanted copy is deleted.

**Test.** `test_a_full_cluster_rebuilds_epochs_that_have_lost_their_spares_too` in `tests/faults/test_room_for_rebuilds.py`.

**Cost.** An independent tester (a model) filled real clusters with epochs until a job waited. Three, four and six machines were then 58%, 76% and 87% full. Six machines in racks gave this:

| machines in each rack | 3, 3 | 2, 2, 2 | 2, 2, 1, 1 | 3, 2, 1 | 4, 1, 1 |
|---|---|---|---|---|---|
| full | 91% | 59% | 68% | 42% | 42% |
| in 0.5.0 | | 92% | | 91% | 94% |

With three racks, the smallest must be able to hold every epoch, so most of that is the price of the promise.

**Two of three racks.** At first that room did not keep the promise. With racks of 3, 2 and 1, the last disk filled with 14 segments still lost. With 2, 2 and 2, the two machines
that were left made second copies of other segments, and 10 stayed lost. With four epochs, all were rebuilt once the lost racks were drained.
Until that drain, under half of the machines are up, and only readers get segments rebuilt, as in 0.5.0. The room is now shared over the machines that take data, and `tests/faults/test_lost_racks.py` checks it.

**The average is not the worst.** The test still failed in about one run of ten. It kills the worst pair of four machines, and spares are not placed evenly over
pairs: in three runs the worst pair alone held 102 to 118 MB, where the average pair held 78, and the slack is only a quarter. The healer now adds up what each set of
holders has, among up to 32 machines or racks, and keeps room for the fullest. The two survivors then had 178 to 188 MB free.

That was [still not enough](room-was-kept-for-the-average-loss.md), and these formulas are gone.

# The heir that seemed quickest ended last

Severity: minor. Fixed in 0.6.0.

**Found by** `WavePace.AHiccupCostsAboutItsLengthAndMarksNoWorker`, after other changes had shifted its seed. It had long missed its bound in a few other seeds.

**How it showed.** One of eight links runs at a sixth of its speed for 6 s. That cost a job of 56 s another 8.4 s, where the test allows less than 7. Its bytes were right.

**Cause.** About 10 s into the job, the slow worker gives up about 20 of its 48 cells. They were dealt by each heir's measured speed, so that all would end together.
The heirs were equal and had done equally much, but their speeds were measured as 0.585 to 0.638 units a second, and each might have been a quarter more.
Over the 45 s that were left, a lead of 8% is worth three cells. So one heir got 6 cells and others 1, and each cell takes 1.1 s on a full link.
In all four seeds that missed the bound, and in no other, one heir had 6.

**Fix.** Once a round of splits is due, a worker's lead over the median counts only if it exceeds the doubt that donors get the benefit of.
Whether a round is due is decided as before, so a job without such a round is unchanged.

| | seeds | over the bound | the hiccup costs | cells of the largest heir, mostly |
|---|---|---|---|---|
| before [links were shared](../../shared-links.md) | 24 | 1 | 2.9 to 7.2 s | 5 |
| before the fix | 24 | 4 | 3.6 to 8.4 s | 5 |
| after | 24 | 0 | 2.8 to 6.5 s | 3 |

**A wrong guess** was that the sharing of links had caused it. The shares were as uneven before, and 24 seeds cannot tell one miss from four.

**Cost.** An heir that really is up to a tenth quicker gets no more than the others in that round.

**What is left.** The split comes 4 s after the hiccup has ended, and takes the worker for slow for good. So it gives up far more than it is behind. In 4 of 24 seeds an heir still got 5 cells.

**Tests.** That test, unchanged, and the case "or only seems so" of `Splits.OfEachKindOfFleet`.

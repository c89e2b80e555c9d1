# Lessons: drains and stopping

A drain ends with a disk being taken away, so every early "done" can be a loss.

- **Do not infer what the operator means.** Nodes guessed whether SIGTERM was for one machine or for all. [The first rule](notice-given-up-at-a-brief-fault.md) lost data, and so did [the next](host-leaves-under-drains.md),
  through a dozen fixes. [The last case](notice-taken-for-a-stop.md) had no possible fix. [One command](../../saying-stop.md) replaced the guess.
- **Silence is no evidence.** It can be [a cut](stayers-behind-a-cut.md), [the node's own pause](paused-node-gives-up-on-waking.md) or [a worker that was never asked](stayer-without-an-address.md).
  When in doubt, use the whole notice: a slow stop loses nothing.
- **A verdict ages.** Nodes left on [a word from before a pause](word-from-before-a-pause.md), [a maintenance that had ended](ended-maintenance-ends-a-drain.md) and [an old drain](drained-host-takes-data-again.md). Ask again before leaving.
- **A drain must move what no list names.** That includes [running loads](notice-moves-nothing-of-a-load.md), [data newer than a restore](drain-releases-orphans.md), and everything while [the metadata is lost](drain-without-metadata.md).
- **A drain ends by what is owed,** and not by [the machines that happen to answer](drain-ends-beside-reboot.md). It belongs to [a worker's id, and not its name](drains-go-by-name.md).
- **Under a deadline, order decides what survives.** Make [one good copy of everything first](drain-beside-jobs-loses-blocks.md), save [what has no source before caches](notice-spent-on-caches.md),
  and wait for [no slow receiver](slow-receiver-outlasts-notices.md).
- **Test departures in a row.** Single ones passed while [churn](churn-loses-blocks.md) restarted all healing, and [machines that had left](later-notices-run-out.md) still counted.
- **Give automation a probe that means "the next may go".** [A rollout](rollout-outruns-healing.md) used the only one there was.

[The index](../INDEX.md#drains) lists all of this area's entries.

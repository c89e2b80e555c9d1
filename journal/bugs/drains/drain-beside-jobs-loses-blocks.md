# A drain beside jobs lost blocks to its deadline

Severity: loss. Fixed in 0.4.0.

**Found by** a tester (a model), who gave a third of 48 machines two minutes' notice while two teams kept submitting.

**How it showed.** The machines took 10 blocks with them. Without jobs, the same drain ended in time.

**Cause.** Five things each kept a block that only draining workers held in the trickle that copies get beside jobs:

1. It had three readable copies, so it did not count as a last copy.
2. A spare that waited for the trickle held one of its source's slots, so even a last copy could not pass it.
3. A block that had got its first new copy waited for its second in the same task, and a few hundred of those used up all tasks.
4. A look that began at the first notice trickled on with its old plan, and no second look at a dataset can begin beside it.
   Evening out did the same.
5. Only four large datasets are looked at at once, so the fifth waited until the first had all its copies.

**Fix.** Copies are made level by level: a first good one of every blob, then a second, then the rest. The first is exempt
from the trickle, also for segments, and is published at once with a new document. A look ends early when the workers
change, or when a holding that may need a more urgent copy waits. A copy gives up its source while it waits for the trickle.

**Test.** `Notice.*` in the simulator lost 39 and 27 blocks before, and none now.

**Cost.** The levels end one after another. After two machines are lost, `heal_times` copies for 2.97 s in place of 2.65 on its
large bed, and 0.50 s in place of 0.45 on its small one, after 15 s of grace.

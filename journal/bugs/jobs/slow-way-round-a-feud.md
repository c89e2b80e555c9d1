# A job could take minutes to get round a machine that reached only some others

Severity: failure. Fixed in 0.5.0.

**Found by** the simulator: seeds 92994 at `b1b8858` and 13802 at `cf7eb051`. Later `Waves.AWorkerThatMostOthersCannotReachLosesItsCells` took
113 s in place of about 33, once an unrelated change had shifted its random choices. That was one run in a hundred.

**How it showed.** The driver blamed one worker after the other, most of which only waited for the machine that was cut off. Given time, the job committed with the right bytes.

**Cause.** Both ends of a broken link wait alike, so lateness cannot tell them apart. A verdict on a sound end moved its runs onto the machine that was cut off. Each wrong verdict
made the job more patient, and since most tasks stood still, standing still became the usual pace.

**Fix.** An order task reports the sources that have answered none of its pulls for 2.5 s, and for five times as long as a pull usually takes. The driver collects those pairs, and does without the
worker that is in most of them, until no pair is left. It tries that worker again 30 s after the last report. Silent workers are left out of this.

**Tests.** `Waves.LaterJobsGetRoundAFeudAsSoonAsTheFirst`, whose worst job went from 16 s to 5.1, and `BrokenLinks.*`.

**Cost.** A link that breaks for a few seconds keeps one of its ends from new work for half a minute. Each job learns for itself, which takes it about 3 s.

## On a cache

An independent tester (a model) showed that this did not help if that worker was the only holder of a cache's blocks. It answered the coordinator, so nobody read them from the source, and the job
never ended.

**Fix.** The job has blocks whose holders it all avoids read from the source, by other workers. They stay readable meanwhile, so a source that is gone fails no job that would have ended.
On two machines the link was not even reported, since no pull ever ended to show what is usual. There it now counts as broken after 15 s.

**Test.** `MovedBlocks.AJobGoesRoundAnOnlyHolderWhoseLinksAreBroken`, with two to five machines, and one to all of the holder's links.

**Cost.** One broken link has one machine's share of a cache read again, and by each later job if the healer has removed the second copies by then.

**What failed.** With the first form, the healer deleted the new copies as surplus within seconds, and a job in waves read them twenty times. A cache now keeps its surplus copies while a job runs on it,
unless the disks are short of room. That also holds for those left by a machine that has returned. `MovedBlocks.WhatIsReadAgainRoundBrokenLinksStaysWhileTheJobRuns` shows it.

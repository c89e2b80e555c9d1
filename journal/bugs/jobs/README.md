# Lessons: jobs

Few of these bugs threatened data. Most were a wrong verdict: that a worker was late, or that input was gone.

- **A fixed time becomes a verdict on slower hardware.** [Slow disks](slow-disks-derail-waves.md), [slow links](long-pulls-make-workers-late.md) and [long stalls](long-stalls-stop-all-jobs.md) each made jobs redo their work.
  Compare a worker with its peers, and derive waits from what the job has measured.
- **A remedy adds load, and load makes more verdicts.** [Thirty teams collapsed a cluster](collapse-under-many-teams.md) that way. All extra work needs one budget.
- **A deadline can measure your own queue.** A commit's 256 calls [waited for each other](commit-fails-workers-that-seek.md), and calls that are given up [still keep the disk busy](slow-disks-never-commit.md).
- **Waiting does not show who is at fault.** Both ends of [a broken link](slow-way-round-a-feud.md) wait alike. Collect evidence about pairs.
- **One worker's word does not prove that input is gone.** Jobs failed for [one missing mount](one-missing-mount-fails-jobs.md), [a rolling remount](rolling-remount-fails-job.md) and [a rebooting reader](in-place-job-fails-while-reader-restarts.md).
  A silent worker counts until it is drained.
- **A job that waits must hold nothing.** Its [turn](hung-mount-holds-up-others.md) and its [room](hung-mount-jobs-keep-their-room.md) held up other teams. Once it gave those back, it needed [no time limit](job-fails-after-long-absence.md).
- **Keep a clock for each thing.** One for all blocks [added two outages up](two-short-outages-fail-a-job.md), and one that any success reset [never ran out](in-place-bad-sector-never-ends.md).
- **A commit counts only what is listed, live and shown.** It has counted [silent machines](commit-counts-silent-machines.md), [old folders](commit-counts-old-folder.md) and [an old count](commit-on-a-stale-count.md).
- **A job's list of holders grows stale,** since the healer [moves blocks meanwhile](job-calls-moved-blocks-lost.md).
- **The simulator has blind spots.** Its [clock stands still within a step](late-worker-better-than-itself.md), and its [disks served calls in a row](slow-listing-derails-a-job.md). Run real processes too.

[The index](../INDEX.md#jobs) lists all of this area's entries.

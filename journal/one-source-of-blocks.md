# One source of blocks

## The problem

`RunPlanner` had 431 lines and 27 members. It chose workers, cut runs, streamed, waited for holders and judged mounts, and no part could be tested
without a cluster. [Waves](waves.md) need the same blocks in another order, and reading a source again needs a place where a block has no holder.
A [hang](bugs/jobs/in-place-bad-sector-never-ends.md) had also come from counts of files' failures that lived among the runs.

## The parts

| part | its one job | pure |
|---|---|---|
| `BlockSupply` | who can read a block now; searching, waiting, and having it read again | its verdict, `JudgeBlock` |
| `RunPlacer` | which of those workers makes the run | no |
| `CutRuns` | where a worker's stretch is cut | yes |
| `RunTable` | which runs exist, their queues, and when a list is due | yes |
| `RunPlanner` | starts tasks, and gives up runs | no |

The supply is asked in rounds, for whichever slots the planner wants, and keeps a clock only for those. So waves can ask for their open stripes alone.
They will need a way to remove a used run from the table that does not count as a move, and a count of the slots that are wanted in place of all.

## Where a source is read again

| option | why, or why not |
|---|---|
| in the partition task, like an in-place block | It needs no disk. But a compressed file is read from its start, once for each run and each job. |
| the block is stored on a worker again, and the search finds it (chosen) | Tasks do not change, and one reading serves every job and the healer. |

## What it ended

In-place files had a rule of their own for silent workers, with two guesses in it. Beside the rule for stored blocks it was plainly the same question,
and [that bug](bugs/jobs/in-place-job-fails-while-reader-restarts.md) went with it. The [other open ones](bugs/jobs/job-gives-up-intact-input.md) stay: each has two
causes that look alike to any observer.

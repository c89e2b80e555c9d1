# Sending from the source

## The problem

A cache's block had one holder, and so one sender. Machines that joined could only receive, so doubling a cluster made its job slower, and traffic never passed the old machines' links.
After a loss, the waves with a lost block waited for a search, a pass over the source and another search. Those took longer than the next loss did.

## The options

| option | why, or why not |
|---|---|
| The partition task reads the source into memory | Only argued. It writes nothing, but each repeated wave reads the whole block again, a compressed file needs a reader that outlives the task, and the task would wait for memory while it holds some. |
| The healer evens the cache out during the job | Only argued. It sends each byte over the holders' links, which are what binds. |
| A worker stores the block from the source, and then makes its run as any holder does (chosen) | The call exists, with its checks of digests and roots, for every format. Workers did not change. It costs a write. |

A slot whose copy is on its way is simply a gap in its wave. The placer meets it again in each round, so a copy that fails or hangs needs no rule of its own: the holder gets the block when it runs out of work.
Lost blocks are still read and listed by the pass. The job's own copies only bridge the time until then.

## What it gains

`unsteady`, in virtual time. Every epoch was read back. "Before" lacks two changes to the receivers that came in between; the rows with "without" switch off only these copies.

| fleet | before | after |
|---|---|---|
| `replaced:3`, 16 workers, ideal 13.2 s | no commit in 96 s | 23.5, 17.3 and 29.4 s for three seeds |
| `noticed:5`, 16 workers, ideal 10.9 s | 16.0 s; stored 21.1 | 14.3 s; stored 20.7 |
| `spot`, times the ideal | 1.33 | 1.25, and 1.23 with another seed |
| `doubling`, times a steady job | 1.19 | 0.82 and 0.83, on 10 workers |
| that, with the source behind the workers' own links | 1.20 | 1.09 and 1.10 |
| `mixed` with even shares of the cache, times the ideal | 2.55, 2.55 without | 1.62, 1.73 |
| that, with the source behind the links | 1.82, 1.81 without | 1.56, 1.72 |

On real processes, a job on 24 machines with one replaced every 3 s now commits within 130 s, with the right bytes. With stored data and a notice every 5 s it took 129 s of those 130.
But `bench.epoch.unsteady --preset small replaced:3`, where 16 machines take 21 s when steady, had not committed after 70 s, and had read each byte 17 times. Its `doubling` took 21.5 s against 20.7 when steady, so the simulated gain is not confirmed.
Each is one run, on a very busy machine.

## What failed

- **Copying whenever a holder's queue is 1.5 waves longer,** as stored blocks move. Equal machines then copied 28% of the cache to each other, since each move of two blocks made the next gap.
- **The healer deleted the copies** within seconds, as leftovers. Their workers then fetched the blocks from the slow holders, and a job with one loss took 28 s in place of 21.
- **Joiners seemed slow** while their first copies were on the way, and so got no more. A sender without work is now credited with what the busy ones sent,
  if it has sent anything or has copies coming. Crediting all of them made one that had stood still seem as quick as the rest.
- **Counting awaited copies as queued work** let the holders run dry and take their blocks back: 12.8 s against 12.4 for `doubling`, and 17.5 against 16.4 behind the links.
- **Waiting 2.5 s before a holder takes a block back** changed nothing beside that.
- **Letting any worker copy for a holder that is six waves behind** is best where the source costs no link (1.52 and 1.47 for `mixed`), but behind the links it gave 1.68 to 2.15, mostly worse than no copies.
  So a worker that holds a part of the cache must also be quick, and have run out of work.

## What the links allow

Let a steady job take 1, and let the cluster double at 0.2. The split throws away half of what had been pulled, so 0.9 is left to send.

- **Stored data** leaves a holder once whoever makes its run, so joiners cannot help where links bind: 1.0 without a split, and 1.1 with one. Measured: 1.14.
- **A source that costs no link** allows 0.2 + 0.9 / 2 = 0.65.
- **A source behind the links:** if x is read from it, the old machines send 0.9 - x and all receive 0.9 + x. That is best at x = 0.3, and allows 0.8. It needs smaller shares of cells for the joiners, which nothing gives them.

A unit is read from its start, so wanting only its second block reads both. Recording `source_begin` for every block of a plain file would end that.

## Joiners on stored data

A tester (a model) later measured 1.31 in place of 1.14. Joiners wait for senders, so they seemed quick and the holders slow, and up to two more rounds of splits followed.
These are the seconds of `unsteady doubling --workers 10 --seconds 15 --datasets stored`, where a steady job takes 15.1.

| design | seconds, by seed | |
|---|---|---|
| Before | 20.3, 19.9, 19.8, 18.1, 20.2, 20.4 | |
| **Once they have tasks, joiners count only as far as the whole job has become quicker** (kept) | 18.7, 17.5, 17.4, 18.6, 19.4, 18.0 | The first round still wastes what it did. |
| No split for joiners unless most tasks report `held_up` or a worker stalls | 17.6, 18.2 | In the run that was traced, that only put the split off to 41%. On five machines it removed the whole cost, but joiners were then of no use where only the receivers' links bind. |

Nothing tells a job whose senders' links bind from one whose receivers' do, until it has tried. A joiner could fetch filler from some holders before the split. That is not built.

## What remains

The end of a job is still a race. Each loss has its heirs read all waves again, which takes about as long as the next loss does, so the time depends on luck.
No job can end once losses destroy finished work as fast as the links make it: 12 workers with 30 s of data and a loss every 3 s stay near 88%.

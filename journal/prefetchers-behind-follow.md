# Noticing a prefetcher behind `follow`

[The calls alone cannot show one](a-stated-place.md#why-follow-cannot-notice-a-prefetcher-in-its-own-thread). These are the ways to learn more. The last three were built.

| option | outcome |
|---|---|
| A save must say how many batches were trained on | It is exact, but breaks the manual's loop, and frameworks call `state_dict` without arguments. `steps` and `take` are that call already. |
| Refuse any generator or iterator around `follow` | It refuses progress bars, and the common generator that chains the epochs. |
| Count optimizer steps with PyTorch's global hook | A gradient scaler skips its first steps, which looks like a full queue. JAX has no such hook. |
| Refuse at the save | The weights since the last checkpoint are lost, and a save between passes may be sound. |
| Count the reads for a wrapper's first two items | Built first. It refused a filter whose first batch is empty, which reads just as a queue of one does. |
| Count them, and see which batch it gives out | Built second. It missed every prefetcher that converts its batches, as one to a GPU does. It also refused a training generator that yields one object again and again. |
| **Count them, and have the user say the rest** | Chosen. One that reads as it is made, or more for its first item than for its second, is refused by its third batch, unless `follow` is given `in_step=True`. |

The count needs the call stack, and a profile function to see a wrapper return. That is set only while a wrapper runs for those two items, for at most 64 reads, and never over another profiler.
A plain loop sets none. Ten kinds of prefetcher are refused in the tests, and seven sound wrappers pass without a word from their user.

## Who has to say it

Only the user can tell a batch that is held back from one that was dropped or trained on. The question was whom to ask, since each program that is asked stops working until it is edited.

| who is asked | what it closes | which sound programs stop | verdict |
|---|---|---|---|
| Everyone, as `follow` is removed | Nothing for certain. The obvious edit is `map(bookmark.take, steps)`, and a prefetcher behind that skips the same batches. | All | No |
| Everyone, for a count at each save | All, if the count is right. With accumulation, resumes and chained epochs it is easy to get wrong, and nothing can check it. | All, and only at their first save. Those that let a framework save have no place to say it. | No |
| Whoever resumes a suspect's checkpoint | The same as the next | The same, but hours later, in an unattended restart | No |
| **A suspect, at its start** | Generators and iterators with a queue, whatever they do to batches | Wrappers that peek, drop their first batch, or yield sooner the second time | Chosen |

The first three were reasoned out, not built. A prefetcher to a GPU is the usual kind and lost records in silence, and the sound suspects are rare and need one keyword. So the wrong answer outweighs them.

Only each wrapper's first 64 reads after a start or a load are watched. Otherwise a filter could be refused in a late epoch, whose first batch happens to be empty.
Counting the run's reads instead missed a prefetcher that began later.

**What stays open.** A loop that keeps the next batch in a variable of its own, or uses `itertools.pairwise`, has no wrapper in Python. It makes the calls of the manual's loop, so only asking everyone would reach it.
Nor is a queue of about 64 or more seen, or `Executor.map`. They look like a step of many micro-batches, and watching for longer would keep a profile function on a training generator for whole epochs.

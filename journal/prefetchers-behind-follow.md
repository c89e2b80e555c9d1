# Noticing a prefetcher behind `follow`

[The calls alone cannot show one](a-stated-place.md#why-follow-cannot-notice-a-prefetcher-in-its-own-thread). These are the ways to learn more. Only the last two were built.

| option | outcome |
|---|---|
| A save must say how many batches were trained on | It is exact, but breaks the manual's loop, and frameworks call `state_dict` without arguments. `steps` and `take` are that call already. |
| Refuse any generator or iterator around `follow` | It refuses progress bars, and the common generator that chains the epochs. |
| Count optimizer steps with PyTorch's global hook | A gradient scaler skips its first steps, which looks like a full queue. JAX has no such hook. |
| Refuse at the save | The weights since the last checkpoint are lost, and a save between passes may be sound. |
| Count the reads for a wrapper's first two items | Built first. It refused a filter whose first batch is empty, which reads just as a queue of one does. |
| **Count them, and see which batch it gives out** | Chosen. One that reads as it is made, or more for its first item than for its second, is a suspect. It is refused by its third batch if its first item is an object that it got before its last read. |

The count needs the call stack, and a profile function to see a wrapper return. That is set only while a wrapper runs for those two items, for at most 64 reads, and never over another profiler.
A plain loop sets none. Seven kinds of prefetcher are refused in the tests, and six sound wrappers pass.

**What it costs.** A wrapper that drops its first batch, or gathers more batches for its first step than for its second, gets a warning. A prefetcher that converts its batches, as by moving them to a GPU, gets no more than that.

**What stays open.** A loop that keeps the next batch in a variable of its own, or uses `itertools.pairwise`, has no wrapper in Python. It still skips that batch at a resume.
Nor is a queue of 64 or more seen, or `Executor.map`. Watching for longer would keep a profile function on a training generator for whole epochs.

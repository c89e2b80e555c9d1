# The trainer states its place

This supersedes [a trainer's place as one value](a-trainers-place.md).

## The problem

A loader moved when it was read, so it had to guess which reads trained. Five ways to skip or repeat records stayed open, and for each a sound program makes
the same calls as a wrong one. The guesses took patches of three libraries, a socket to loader workers and reading the call stack.

## Options

| option | outcome |
|---|---|
| More refusals in the loader | Each refuses a sound program. |
| Every batch is a step with a ticket, and a dataset is made from a bookmark | A sketch was exact in 879 resumes. It broke the plain loop, `follow` and every program under Lightning. |
| **Plain loops are whole and have no state. `follow`, or `steps` with `take`, goes on from a bookmark** | Chosen. |

**When a pass ends.** If `follow` ended it at the last batch, a resume from there would skip what the program does after its loop, such as a step of its schedule. If it never did, a second pass
without a number would be empty after a resume. So it ends with its loop. `take` cannot see a loop's end, so there the last step ends the pass.

**Other loaders.** A plain `DataLoader` that saves nothing has no place to guess, and keeping it was weighed. But without patches and the call stack, an `EpochDataset` cannot tell it from
Accelerate's second division, Hugging Face's `Trainer`, `from_generator` with several workers or Lightning without the callback, and its workers cannot compare ranks.
Allowing it only without workers, and while no framework is imported, would have left little and made imports decide. So at first only an `EpochLoader` read a dataset. The tester's section below reverses that.

**Lightning** could have been given steps, but then every `training_step` changes. The callback reads Lightning's own iterators instead, which no look can reach. Its checkpoints did not change.

## What failed

- The early refusal of Lightning without the callback first fired whenever a sampler got its epoch while an iterator waited. On two ranks a validation left such an iterator behind. Now only a loader's first such call counts.
- An old state whose pass had its epoch's number was first taken as clear. A run with two passes over each epoch saves such states too, so every numbered pass now asks for `saved_epoch`.

## What it costs

A prefetcher in the trainer's own thread behind `follow` still cannot be seen. One in another thread makes the save fail.

120 states and checkpoints, saved by the packages of 0.1.0 to 0.5.0, resume exactly, with the one number where they lack it.

## What an independent tester (a model) found

| finding | outcome |
|---|---|
| A dataset of one's own around `Batches.read()` or an `EpochLoader`, under Hugging Face's `Trainer` on two ranks, lost half of the records. Accelerate reads only rank 0's slices, and shares them out | Refused while Accelerate lists a stream as being read. It never unlists a loop that was left, so only a process's first loops are checked. A spawned loader worker has no such list |
| Each loader worker of such a dataset gave all batches | `read()` without a start is refused in one of several workers |
| A plain loop under Fabric's wrapper ended short at a caught error, which 0.5.0 had patched | The error is no `Exception` there. Refusing the wrapper would break every program that never catches one, and the loader sees the same calls from `Trainer.validate`, which never reads on |
| With a prefetcher over `steps`, Accelerate was told of the last batch when that was read, so `accumulate` stepped early, by as much as each rank's thread was ahead | `steps` tells Accelerate nothing |
| Prefetching threads could give the ranks epochs of different lengths, if each rank had opened both | `take` compares each pass. One count for all threads would refuse sound programs by chance, late in a run |
| A plain `DataLoader` and `set_epoch` were refused in programs that save nothing | They work again, unless Lightning is imported or Accelerate runs, or workers would have to compare ranks. `get_worker_info().dataset` shows whether a wrapper could divide the batches again |

Two mistakes make the calls of a sound program, and stay open: a prefetcher in the same thread behind `follow`, and threads without a bookmark that each read another epoch.

These held: the reading benchmarks; the tutorial, also from a checkpoint of 0.5.0's example, with the same final weights; and 400 random runs under Lightning on one rank, each stopped or failed up to three times,
over three modes of `CombinedLoader`, looks, accumulation, limits, validation within an epoch and reloads.

## Why `follow` cannot notice a prefetcher in its own thread

`follow` promises that a batch counts as trained on once it is given out. We looked for a way to notice a program that breaks its side of that. There is none, as these two programs show:

```python
batches = map(to_device, bookmark.follow(loader))  # Each batch is copied, and then freed.

for step, batch in enumerate(batches, 1):  # Sound. It saves after step 2.
    ...
# This loop is a batch ahead. It saves after step 1.
for step, (batch, _) in enumerate(itertools.pairwise(batches), 1):
    ...
```

We ran both up to the save, and recorded each call within the package's trainer code, and the making, use and freeing of each batch. The two records were the same 80 events.
One program had trained on two batches, and the other on one. So whatever the package answers from what it can see is wrong for one of them, and a refusal would refuse the manual's loop.

| idea | why it fails |
|---|---|
| Refuse a save while an earlier batch is still referenced | A prefetcher to a GPU frees each batch once it is copied, so it passes. A sound step that gathers its micro-batches first is refused. |
| Wrap batches, and count one when it is first used | The copy is a use. Wrapped batches would also not be the user's own types. |
| Refuse a save that follows two reads | That is any loop that does not save at every step. |
| Judge by the time between reads | A prefetcher's second read follows its first at once, but so does that of a step of two micro-batches. |
| Resume one batch earlier | The sound loop then repeats a batch, and a deeper prefetcher still skips. |

Only the trainer knows the difference, and `take` is how it tells. So this is the contract of `follow`, and no fault that the package could mend.

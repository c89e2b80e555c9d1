# Frameworks by their public hooks

**Partly superseded** by [a-stated-place](a-stated-place.md). Loaders and datasets no longer have a state.

## The problem

Three rounds of fixes had made an `EpochLoader` resume exactly under Lightning and Accelerate with no change to the program. The
price was 700 lines that walked the call stack, replaced methods, read 13 private attributes, hooked every optimizer to guess which
loader trains, and told one loop from another by a pipe's inode. Each guess had needed a fix of its own (see `bugs/trainers/accelerate-*`), and a
new release of either library could have broken any of them without an error.

## Lightning

| option | outcome |
|---|---|
| A data module that makes the loaders | It can load a state before Lightning measures a loader, but it sees neither optimizer steps nor the checkpoint's counters. Programs with a data module of their own would have to be rebuilt. |
| A callback that an entry point installs | Old programs would not change. But it would join every trainer in the environment, and be absent without a word where the package is only on `PYTHONPATH`. |
| Resume at an epoch's start with a shorter loader | No counters to set. But `batch_idx` would begin at 0, which moves validations, accumulation and `limit_train_batches`, and Lightning keeps the length of a loader that it does not reload. |
| **A callback that rewrites the checkpoint's counters** | Chosen. |

The callback follows the run itself, and never asks a loader for its state. So a look at a batch, or a `validate` after `fit`, cannot
move what is saved, and the code for those cases went. One rule, that a checkpoint before the start of training is the loaded one,
replaced three patches: for an outage at a resume, for the two finders, and for errors in the program's own hooks, which had been a caveat.

It is not free of Lightning's insides. It knows the layout of `checkpoint["loops"]`, calls `fit_loop.load_state_dict` and `reset`, and reads
one counter, because the number of batches is known only after the loader exists. So it checks after each batch that the loaders are where
it expects.

A program without the callback is refused when Lightning first measures the loader. Refusing only at a resume would have come a week
late. Saving is refused too: otherwise `OnExceptionCheckpoint` would replace the good checkpoint with one that lacks the place.

Wrong guesses, which the matrix found: that a place within an epoch has a batch number above 0 (not after a change to larger batches), and
that Lightning has done with a loader when it reports an error (it measures it once more).

**Check.** Six kinds of run saved in every hook, 270 checkpoints in all, once under 0.3.0 and once with the callback. From each of the 540, the
resumed run trained on every record once, by the count in its weights. Then 1,000 runs with random options were each interrupted or stopped five times, at random
lines of Lightning's loops and of the callback. None trained wrongly, but 14 ended in a false refusal, from two causes: an interrupt between two
assignments of the callback, and one before Lightning had measured a new loader. The first led to a third, a manual step that fails between its optimizers.

## Accelerate

`register_for_checkpointing` takes any object with a state, so one `Bookmark` stands for the loaders of all epochs. The program says which
loader trains, and nothing is left to guess. `prepare` could have stayed legal, with an error only at `save_state`, but that would come after
hours of training. It also kept every loader, with its workers and descriptors.

The tests that `bugs/trainers/accelerate-*` name went with those guesses. `tests/trainers/test_accelerate.py` has their situations.

The bookmark's state is one text, since `torch.distributed.checkpoint` loads only the keys that a fresh object has.

## Plain loaders with workers

A state that is loaded into the dataset must go to exactly one loop, and workers have no public name for their loop. Their seed repeats if the
program seeds each epoch. Counting the parent's forks fails if anything else forks between two workers. Such a run could never save its
state again either, so it is now refused.

## What still reads the stack

`misuse.py`, and only to raise errors. If a library changes, a refusal can go missing, which the tests show. A position cannot go wrong.

We know of no public hook that gives the same refusals. `get_worker_info` does not name the loader, whose `in_order` matters. Lightning calls only `len`, `iter`,
`state_dict` and the sampler's `set_epoch`, as a plain loop may. Accelerate's `GradientState` lists the running loaders, but does not say which of them asks for a
batch, or whether torchdata asks for the state.

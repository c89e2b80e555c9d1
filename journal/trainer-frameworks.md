# Ranks and resuming under Lightning and Accelerate

**Superseded** by [a-stated-place](a-stated-place.md).

## The problem

The dataset took its rank when it was made, and fell back to rank 0 of 1. Lightning starts the other
ranks later and sets no `RANK`, so on two devices half the records were trained twice and half never.
`len()` shrank after a state was loaded, and Lightning subtracts the finished steps from it again: a
run resumed at step 40 of 100 saw 600 of 1,000 records. Our tests had used only plain loaders.

## The rank

It is now taken when a loop begins. Slurm's and MPI's own numbers would have made more programs run,
but a task need not be a data-parallel rank, so they only serve to refuse. Refusing every process that
has no rank was the other option. It would have broken each single-process program.

Reading Accelerate 1.13 showed a second way to lose records: `prepare` rebuilds the loader, has rank 0
read it alone, and splits those batches. `EpochLoader` therefore marks itself as prepared, and any
other loader is refused under Accelerate.

## A state that applies once

Loader workers have copies of the dataset, so "this state is used up" must reach the next loop's
workers through shared memory. One shared flag would be cleared by the first worker before the second
had read it, so each worker has a cell.

A state from after the last batch is ambiguous. Our documented loop resumes it as an empty loop, but
Lightning loads it into the *next* epoch, which would then be lost. Lightning does call `set_epoch` on
the sampler, though only after `iter`. So the loader's iterator is lazy, and its state names the loop.

## A loader for each epoch, under Accelerate

Accelerate keeps every loader that it has prepared, and saves their states in files numbered by that order. A
run that resumes in epoch 5 has made one loader, and is handed the state of epoch 0. Our test had looped twice
over one loader, and so never saw that.

A new loader could take the old one's place in Accelerate's private list, but it cannot tell a training loader
from a validation loader. Ignoring a state of another epoch would restart the epoch silently. So under
Accelerate each state also holds those of the eight latest loaders, and a loader picks the one with its
manifest. Eight bounds the size, since Accelerate writes a file for every loader.

## What could not be made right

- `StatefulDataLoader` with workers gives them the same state after the last batch and after the end of
  the loop, and in the second case silently starts new workers. The first attempt put an "ended" flag
  into the workers' state. The tests showed that torchdata never takes a snapshot with it. One of the two
  cases must be wrong: either an extra empty loop, or a whole loop where 0.1.0 gave an empty one. The
  whole loop is what torchdata does for every dataset, so that was chosen.
- With `max_steps`, Lightning 2.6 resumes a checkpoint from the end of an epoch with an epoch of one
  batch. A trace showed the same calls to the loader as for a checkpoint after the last step, and a plain
  `DataLoader` over a list gets the stray batch too. The manual says to save by steps.

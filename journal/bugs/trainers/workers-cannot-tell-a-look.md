# Other loaders' workers could not tell a look from a loop

Severity: wrong answer. Fixed in 0.5.0.

**Found by** the generated test of combinations, and by an independent tester (a model).

**How it showed.** After a look at one batch, a `StatefulDataLoader` with workers saved the look's place, and persistent workers began the loop around it again.
A rank whose workers repeated an epoch, or lacked the state, got its error late, and in a short epoch none.

**Cause.** Such a loader calls its dataset only in the workers. They read ahead, so a look and a loop over a short epoch make the same calls there. With persistent
workers, a look and the loop around it even are the same object.

| option | outcome |
|---|---|
| Guess in the workers, from how far they have read | The old way. It cannot work in an epoch that is shorter than they read ahead. |
| Count every loop, looks too | It refuses a rank that looks alone, which the manual allows. |
| Refuse a loop that begins while the last is unfinished | It refuses every validation that is cut short. |
| **Wrap the loaders' `__iter__`, and torchdata's `state_dict`** | Chosen. Each loop has an iterator of its own in the rank's process, which counts its batches. |

**Fix.** These loops are now compared as an `EpochLoader`'s are. A look hands torchdata's state back to the loop around it. A loop whose persistent workers have served
another is refused, and so is its state. The hook at each fork, and the search of the stack for the loader, are gone.

**Wrong guess.** The first draft let a look after a resume at the epoch's end pass. The generated test, which now has these combinations too, showed the epoch
repeated. So the workers' states also say whether the run takes looks. It also let an inner loop of several batches keep the state, as an independent tester
(a model) found. That save is now refused. Without workers, torchdata keeps such a loop alive, so there the error still comes after the save, at the outer loop's next batch.

**Test.** `tests/trainers/test_other_loaders.py`, `test_a_rank_whose_plain_workers_read_a_short_epoch_again_is_refused` and the one before it.

**Cost.** The package replaces public methods of other libraries, which [it had stopped doing](../../trainers-by-public-hooks.md). At first, any loader with workers and an iterable dataset got the
counting iterator, since only the workers know what a wrapper reads. But loaders of other data must stay as they are. So the dataset is looked for among the wrapper's attributes,
and one that is hidden elsewhere is refused on several ranks. It reads and sets the loaders' private `_iterator`. A subclass that calls no inherited `__iter__` is not followed.

An independent tester (a model) showed that the search missed a dataset in a data module or deep in a pipeline, and stalled on parts that refer to their parent. It now visits each object once, at
most 1,000 in all, and passes through one that is not iterable. The tests are in `tests/trainers/test_datasets_in_modules.py` and `test_deep_pipelines.py`.

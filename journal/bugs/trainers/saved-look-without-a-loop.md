# A save just after a look, with no loop open, resumed wrongly

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model), as a lead.

**How it showed.** Each of these gave no error:

| calls | the resume |
|---|---|
| A loop is left after four batches; a look; a save | It repeats three batches. After a whole loop, only a numbered pass or one within `epochs` was refused, and only at the first look. |
| A look; a save; the first `set_epoch`; a loop | It skips a batch, since the number lifted the refusal of that loop. |
| A look; a save; the run dies or is refused; it is started again, and looks again | It skips a batch. |

**Cause.** A look is a loop of one batch, and a state is that of the latest loop. torchdata also keeps the iterator of a loader without workers, so there a look seemed to be an open loop.

**Fix.** The save is refused if another loop of the pass has come further. A first number no longer excuses a saved look. A state says that it is of a loop that was left after one batch, and
a run that makes such a loop itself does not resume from it. A `StatefulDataLoader` without workers is followed like one with, which also lets a look within its loop leave the state
alone, and has a look at its last loaded batch refused.

**No fix is possible for the rest.** `next(iter(loader))` and a save make the very calls of a loop that breaks after its first step and then saves, as on a signal. The manual of 0.4.0
promises that run its exact resume, and to refuse its save would lose its weights. If the first run then ends and the second takes no look, nothing tells them apart. The states of torchdata
are made in its workers, or while it keeps the loop open, so they lack the mark, and only the saving run's next loop is refused.

**Test.** `tests/trainers/test_saved_looks.py`. The rest is in `tests/open/test_open_loaders.py`.

**Wrong guess.** The first fix also refused the save after a whole unnumbered pass over a folder. An independent tester (a model) stopped a run at the first step of its second pass, and lost the last checkpoint.
That is worse than the look, so a whole pass now ends the comparison. The tester also kept a look's iterator in a variable. That makes the calls of a save after a loop's first step, and stays open.

**Cost.** A run is refused its save if it begins a pass again without a new number, leaves it after one step, and saves only then. It can save before it leaves the loop.

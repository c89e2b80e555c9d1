# A look at a batch moved the state of a plain loop

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** With a plain `DataLoader` without workers, `next(iter(loader))` after six batches made `dataset.state_dict()` count one.

**Cause.** The dataset had one count, which every loop set. Only `EpochLoader` knew its loops apart.

**Fix.** The dataset keeps its count in a `Position`, as that loader does. A loop raises an error if it goes on after the
state of another was saved.

**Why the state does not stay at six.** A look within a loop makes the same calls as a loop that is broken off while an
earlier look's iterator is kept. To go back to the older loop would mend the first and break the second.

**Test.** `test_a_plain_loop_goes_on_after_a_look_but_not_after_its_state`. It replaces a test that was expected to fail
and asked for the count of six.

**Cost.** The error comes after the save, so that checkpoint has the look's position.

## Later

A review (by a model) counted this as a bug, and found that a look after `load_state_dict` made the loop repeat the epoch. The two cases above
do differ: a look has given one batch. So a look that has ended hands the place back, and while one is kept, the save itself is refused. A
loaded state lasts until a loop's second batch. Where a look could also be a pass of one step, the next loop is refused, which such a
program avoids by numbering its passes. The tests are those named `test_a_look_*`, and `tests/trainers/test_combinations.py`.

## A look after a resume at the end of a pass

With one batch left, a look used the state up, and the loop then repeated the epoch. A `for` differs from it in one call: it asks for another batch. So a loop that
takes the last batch from a loaded state, and is dropped with no such call, no save and no other iterator, makes the next unnumbered loop an error.
That also refuses a run that counts its steps with `islice`, resumes with one left, and numbers no passes. It makes the very calls of the look.

Two looks remain for which no fix is possible. With no batch left, `next(iter(loader), None)` makes the calls of the empty `for` that the manual describes. And a look whose iterator
is kept makes those of a run that calls `next` once for each step. In both, the manual of 0.4.0 says that the next loop is whole, and warns of such a look.
Both need a folder, no numbers, and a look that the run which saved did not take.

The tests are those named `test_a_look_that_only_the_resume_takes_*`.

A look after a pass had ended, followed by a save, made a resume repeat that pass. In a numbered pass, or within `epochs`, that save is now refused.
The test is `test_a_look_after_the_end_of_a_pass_is_not_saved`.

Accelerate's prepared loader reads one batch ahead, so a look through it takes two, and passes for a loop. An independent tester (a model) found that. It is [now refused](look-through-a-prepared-loader.md).

# A failed `fit` left the checks on looks off

Severity: wrong answer. Fixed in 0.5.0.

**Found by** the generated test of combinations, in 2 of 2,920 runs, and traced by a developer (a model).

**How it showed.** After Lightning had refused a `fit`, a plain loop in the same process took a look after a load, and repeated its epoch without an error.

**Cause.** The callback put itself into a table of the process, and any entry there turned the checks off for every loader. `on_exception` took the entry out, but
only after it had asked the loaders for their states. If a loader's refusal was the error, it came again there, and the entry stayed until the garbage collector
freed the trainer. That is why it was rare.

The same mistake was in five more places:

| state | what it did |
|---|---|
| The entry, if an earlier callback's `on_exception` raised | The same, and a trainer without the callback was not refused. |
| A mark on every loader whose length was asked during a `fit` | Loaders that Lightning did not train on went unchecked. |
| That mark on the training loader | It went unchecked in plain loops after the `fit`. |
| The start that a resume holds for a generator's iterator | After an error in the first batch, every later loop began there. |
| The callback's own "is training" | Its next `fit` ignored the checkpoint's place. |

**Fix.** A `finally` would have mended only the first. Lightning sets `trainer.state.status` before it calls any hook, so the table is now of trainers, and an entry counts
only while its trainer runs or saves, and only for the loaders that it trains on. The callback clears its own state when a `fit` begins.

**Wrong guess.** A first draft also asked whether the callback is still among the trainer's. Lightning's finders take all callbacks away while they train.

**Test.** `tests/trainers/test_after_a_fit.py`.

**Cost.** A second trainer that fits inside a hook of the first needs a callback of its own. A second `fit` after an error that hid the last step's place needs a checkpoint.

# A look at a batch moves the state of a plain loop (open)

**Found by** an independent tester (a model).

**How it showed.** With a plain `DataLoader` without workers, `next(iter(loader))` after six batches made `dataset.state_dict()` count one.

**Cause.** The dataset has one count, which every loop sets. Only `EpochLoader` knows its loops apart.

**Not fixed,** for lack of time. `test_a_look_during_a_plain_loop_does_not_move_the_state` is expected to fail.

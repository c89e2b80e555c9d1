# Lightning reloaded its loaders out of turn after a resume

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** With `reload_dataloaders_every_n_epochs=2`, the epochs 0, 0, 1, 1 resumed as 0, 0, 0, 1.

**Cause.** Lightning counts reloads from the epoch in which it last made the loaders, which was that of the resume.

**Fix.** While a resume makes them, `current_epoch` is the one in which the unbroken run did. Setting Lightning's private counter would
not have helped a program that opens `epochs[self.current_epoch]`.

**Test.** `tests/trainers/test_combinations.py`, with two passes.

**Cost.** With that setting, `current_epoch` can be lower until training starts.

# A run with a mixture for each epoch dropped exclusions

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** `web-*:3` was ignored, and `web:3` ended when an epoch said `admin/web`. A line for the dataset of a later
epoch was refused.

**Cause.** The package dropped the lists of names that it knew but that were not among this epoch's, letter for letter.

**Fix.** Each name is resolved to its dataset's digest, and its list goes to every source with that digest. A name that no
epoch can have is refused.

**Test.** `test_exclusions_hold_in_every_phase` in `tests/order/test_takedowns.py`.

**Cost.** A dry run for each name that no epoch has had yet. If `mixture` is a function, any existing dataset may be named,
since it may still come.

**What was not done.** The package still adds up the starts itself. Asking with `after` would list resting sources in the
manifests, and checkpoints of 0.4.0 would then be refused.

**Second fix,** after another independent tester (a model) tried the first. Letting a function's run name any dataset left a
misnamed record in, and so did comparing names without their teams. The function is now asked ahead, for up to 10,000 epochs,
but only where the name would otherwise be refused. The cluster resolves each name.

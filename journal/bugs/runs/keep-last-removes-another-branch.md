# `--keep-last` removed the only epoch of another branch

Severity: loss. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** Two runs forked from one epoch with `--after`, at different positions. When one committed its next epoch, the other's
only epoch was removed.

**Cause.** A series leaves out where the sources start, so that a chain is one series. That joined all chains with one seed and mixture.

**Fix.** A job records the jobs that it went on after. An epoch that was made with `--after` is succeeded only by its own descendants.
Comparing the stops in the mixtures would not do, since a stop is dropped once its source has passed it.

**Test.** `test_keep_last_leaves_the_epochs_of_another_branch`.

**Cost.** Eight bytes in the record for each of up to 1,001 ancestors. Such an epoch stays if its run goes on without `--after`.

**Left.** Jobs that differ only in `--consumed` are still one run. That is how a run is continued by hand, and an existing test requires it.

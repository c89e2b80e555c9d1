# One replaced epoch makes room for many commits

**Found by** an independent tester (a model).

**How it showed.** Four mixtures outgrew their estimates, and the team kept 500 kB under a quota of 410.

**Cause.** Each commit counts the epoch that `--keep-last` will remove as its own room. That credit was itself a fix, for a run that waited for its own commit.

**Fix.** None yet.

**Test.** `tests/open/test_open_replaced_epochs.py` is expected to fail.

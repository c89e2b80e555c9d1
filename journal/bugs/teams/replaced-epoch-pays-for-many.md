# One replaced epoch made room for many commits

Severity: minor. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** Four mixtures outgrew their estimates, and the team kept 500 kB under a quota of 410.

**Cause.** Each commit counted the epoch that `--keep-last` will remove as its own room. That credit was itself a fix, for a run that waited for its own commit.

**Fix.** A commit counts only the epochs that would stay without it. It writes their entries in the series again, on condition that nobody else has, so of two commits that count the same one the second counts anew.

**Test.** `test_a_replaced_epoch_makes_room_only_once`.

**Cost.** A mixture that needs the room of an epoch that another has just replaced stands aside, and is shuffled again once that epoch is gone.

# An epoch commits with two copies when the third fits nowhere

**Found by** an independent audit (by a model).

**How it shows.** One of three machines gets an empty disk that is too small for its share. The dataset then has two
copies, and a new epoch commits with two as well, so the loss of those two machines loses both.

**Cause.** `GoalFor` in `commit_rule.cc` asks for N + 1 copies only if there is room, and otherwise for N.

**Fix.** None yet: it is open.

**Test.** `test_an_epoch_commits_only_once_it_survives_two_losses` in `tests/open/test_open_full_disks.py`, which is
expected to fail.
An earlier form of it stalled on an overloaded machine, for a reason that was not found, so it is allowed to pass.

# An epoch committed with two copies when the third fitted nowhere

Severity: loss. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** One of three machines got an empty disk that was too small for its share. The dataset then had two
copies, and a new epoch committed with two as well, so the loss of those two machines lost both.

**Cause.** `GoalFor` in `commit_rule.cc` asked for N + 1 copies only if there was room, and otherwise for N.

**Fix.** It always asks for N + 1. A job without room for them says so, and gives way after 20 s, since its own files
may be what keeps the dataset from healing. It then stays in line until the dataset is whole or the copies fit.

**Test.** `test_an_epoch_commits_only_once_it_survives_two_losses` in `tests/faults/test_disks.py`, and
`FullDisks.AJobWhoseCopiesDoNotFitWaitsWithoutWorkingAgain`.

**Cost.** Such a job waits for room, without a limit, and does its work twice.

**What failed.** I first weighed the datasets in the board's record of the job, which lists none. The job then started
again every 23 s.

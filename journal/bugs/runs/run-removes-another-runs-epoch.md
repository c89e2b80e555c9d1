# A Python run removed the epochs of other runs

Severity: loss. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** At its quota, a run with `keep_last` removed the only epoch of an ablation with the same dataset and seed, which had its own exclusions or had
been forked in mid-epoch. And a resumed run of mixtures with the administrator's token removed another team's epoch.

**Cause.** The package had two tests of whether a job is its own. One compared only repeats and holdouts, and neither compared teams.

**Fix.** One test serves both. A job is the run's own only if it is what the run would submit for that epoch: the same team, datasets, starts, repeats, holdout
and exclusions, and no stops. The answer to a dry run now names the team.

**Test.** The first three in `tests/trainers/test_own_epochs.py`.

**Cost.** At its quota, a run makes up to three requests for each kept job with its seed.
A run's own epochs from before a takedown then passed for another run's, and filled its quota; see [that bug](takedown-keeps-old-phases.md).

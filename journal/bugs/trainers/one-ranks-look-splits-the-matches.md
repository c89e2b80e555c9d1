# One rank's look gave the ranks different matches

Severity: failure. Open.

**Found by** an independent tester (a model).

**How it showed.** Rank 0 alone opened the first epoch of a pattern, a dataset was added, and the run's loop then raised an error. No release had it.

**Cause.** The ranks' calls [are paired by their count](ranks-never-match-again.md).

**Fix.** Calls with another last epoch are counted apart. A look with the run's very numbers still splits the ranks, since it is also the call of a rank that is one round ahead. Going back to one match for ever would be worse, since that gave no error.

**Test.** `test_ranks_match_alike_after_one_has_looked_at_an_epoch`. `test_ranks_match_alike_after_one_has_made_the_runs_call_alone` shows the rest.

# After a second restart, equal ranks were refused

**Found by** an independent tester (a model).

**How it showed.** Under `torchrun --max-restarts`, a rank compared itself with a dead rank of the run before.

**Cause.** A rank began a new round only if its own number was taken, and this one had died before it took it.

**Fix.** A round is named by its time, and a rank under torchrun leaves one that is older than its process. Ranks look for a newer round
at each comparison. The restart count differs between machines, and asking the other rank whether it lives would need a wait.

**Test.** `test_a_rank_that_died_before_it_compared_meets_no_stale_claim`.

**Cost.** A clock that is ahead by more than a process takes to start can lose one comparison. One that is behind leaves only the old rule.

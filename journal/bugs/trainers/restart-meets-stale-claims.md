# After a second restart, equal ranks were refused

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** Under `torchrun --max-restarts`, a rank compared itself with a dead rank of the run before.

**Cause.** A rank began a new round only if its own number was taken, and this one had died before it took it.

**Fix.** A round is named by its time, and a rank under torchrun leaves one that is older than its process. Ranks look for a newer round
at each comparison. The restart count differs between machines, and asking the other rank whether it lives would need a wait.

**Test.** `test_a_rank_that_died_before_it_compared_meets_no_stale_claim`.

**Cost.** A clock that is ahead by more than a process takes to start can lose one comparison. One that is behind leaves only the old rule.

## The tester's script fails now and then without eshuf

After later changes it passed in only 2 of 6 runs, against 3 of 3 before them, which looked like a regression. It is a race in PyTorch 2.13. gloo's addresses stay in torchrun's store through a
restart too, and the script connects lazily. If rank 1 comes to its first barrier before rank 0 has started, it takes the dead rank's address. It is then refused, or waits for ever, and
a restart is lost. On an idle machine the script passed 4 of 4. These runs took turns on four busy cores:

| program | runs | gloo failed or hung | eshuf refused |
|---|---|---|---|
| With the package from before those changes | 8 | 5 | 0 |
| With the package from after them | 8 | 3 | 0 |
| With `range(20)` for a loader, and no eshuf | 8 | 4 | |
| With the later package, and each rank waits until the other has started | 8 | 0 | 0 |

Delaying rank 0 by a second gave the refused connection in each of the first three, and delaying rank 1 in neither of two tries. The project's own test gives gloo's keys a prefix for each run.

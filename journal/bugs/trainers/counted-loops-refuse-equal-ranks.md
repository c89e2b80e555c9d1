# Counting loops refused equal ranks, and missed unequal ones

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model), in the first version of [the new design](../../a-trainers-place.md).

**How it showed.** Equal ranks were refused with two prefetching threads, after one rank's look through workers, and when one rank read on after an error
and a validation. After a short validation, workers' later loops were not compared.

**Cause.** One counter served all datasets, and every start of workers moved it.

**Fix.** Threads and long loops count by the epoch's length. Workers count an epoch once, and a start only if it is from a state. Every resumed
loop counts apart. The cost is that a rank whose workers lack the state is refused only once its loop is known to be no look.

**Test.** `test_threads_may_read_two_datasets_in_different_turns`, `test_a_look_or_a_second_try_on_one_rank_is_no_difference`,
`test_a_stateful_loader_that_resumes_on_one_rank_only_is_refused` and `test_ranks_compare_every_loop`.

# With a plain `DataLoader`, a state could apply to half of a later loop

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model). Only the name of its script is left, which speaks of a short resumed loop.
The developer (a model) found these three ways to get one, and cannot tell which was meant.

**How it showed.**

- A resumed loop was left early, before one of its workers had read. In the next loop that worker alone began at the state.
- The persistent workers of one loader ignored a state, if another loader had looped over the dataset more often.
- Without workers, an iterator that was made before another one was used began where that one stood.

**Cause.** Each worker used up its own copy of the state, and guessed its loop from a count. Iterators in one process shared
their position.

**Fix.** A state goes to one loop as a whole, which its workers name by their queue for results. The seed alone would not
do, since programs repeat it. An iterator without workers begins at its first batch.

**Test.** `test_a_worker_that_misses_the_resumed_loop_does_not_shorten_the_next`,
`test_a_state_reaches_persistent_workers_after_another_loaders_loops` and
`test_a_loop_without_workers_begins_at_its_first_batch`.

**Cost.** It rests on the arguments that PyTorch gives a worker process.

# A prefetcher behind `follow` skips batches at a resume

Severity: wrong answer. Open.

**Found by** a review of the project's own records (by a model).

**How it showed.** The batches in its queue were never trained on.

**Cause.** `follow` counts a batch as it gives it out.

**Fix.** A generator or iterator that reads ahead [is now refused](../../prefetchers-behind-follow.md). So is one that converts its batches, which first got only a warning. A loop that holds the next batch itself, a queue of 64 or more, and `Executor.map` still cannot be seen.

**Test.** `test_a_prefetcher_is_refused_by_its_third_batch`. `test_a_prefetcher_behind_follow_in_the_same_thread_costs_no_batch` shows the rest.

**A bug of this fix.** An independent tester (a model) found that a prefetcher was missed if it began after the run's 64th batch, since only those were watched. The reads are now counted for each wrapper, which costs a look at a few stack frames for each batch.
`test_a_prefetcher_that_begins_late_is_refused_too` shows it. A wrapper that has passed is not watched again, so one whose queue is turned on later is still missed.

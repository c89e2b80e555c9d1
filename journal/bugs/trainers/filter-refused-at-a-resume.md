# A filter around `follow` passes at the start, and is refused at some resumes

Severity: failure. Open.

**Found by** an independent tester (a model).

**How it shows.** A generator that skips useless batches is refused as a prefetcher whenever the first batch after the checkpoint is one, at every restart from there. `in_step=True` cures it.

**Cause.** A load makes the bookmark watch each wrapper anew, and [counts of reads](../../prefetchers-behind-follow.md) cannot tell a dropped batch from one that is held back.

**Idea, not tried.** The state could name the wrappers that have passed. But a wrapper that gets a queue between two starts would then go unnoticed, which trades a refusal for a wrong answer.

**Test.** `test_a_filter_that_passed_at_the_start_passes_at_a_resume` is expected to fail.

# `follow` refused sound loops

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** A filter whose first batch was empty, and a training generator that reports at uneven steps, were refused as prefetchers. No release had it.

**Cause.** Counts of reads cannot tell a batch that is dropped from one that is held back.

**Fix.** A wrapper is refused only if it also [gives out an earlier batch](../../prefetchers-behind-follow.md). A prefetcher that converts its batches then got only a warning.

**Changed again.** That left the usual prefetcher with a wrong answer, and still refused a generator that yields one object. Such loops now say `in_step=True`, and are asked only at their first reads after a start or [a resume](filter-refused-at-a-resume.md).

**Test.** `test_a_wrapper_that_holds_nothing_back_may_have_any_pace_once_that_is_said`. `test_every_prefetcher_is_refused` shows what stays open.

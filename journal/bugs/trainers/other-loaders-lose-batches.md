# `StatefulDataLoader` repeated an epoch, or lost records out of order

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** With workers, a state from after the loop's end gave the whole epoch again. With `in_order=False`, a
resume lost and repeated records.

**Cause.** torchdata drops such a state and starts new workers, and a dataset is told nothing of its loader.

**Fix.** The dataset finds the loader that starts a worker on the call stack, and refuses both.

**Test.** `test_stateful_data_loader_resumes_anywhere_even_after_the_end` and `test_batches_out_of_order_are_refused`.

**Cost.** A program that relied on that state to begin the next loop must not load it.

An empty loop would be better than a refusal, but the workers that torchdata starts afresh get no state at all.

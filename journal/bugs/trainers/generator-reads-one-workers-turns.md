# Inside `from_generator`, loader workers lost most batches

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model), as a lead from reading.

**How it showed.** An `EpochDataset` inside Hugging Face's `IterableDataset.from_generator` would give only one worker's turns.

**Cause.** That library gives a generator to one worker, and the dataset counts on all of them taking turns.

**Fix.** It is refused there with more than one worker.

**Test.** `test_a_generator_that_only_one_of_the_workers_would_read_is_refused`.

**Cost.** A wrapper of the program's own that divides by worker is still not seen.

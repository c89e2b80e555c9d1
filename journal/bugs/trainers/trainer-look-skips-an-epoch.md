# A look at EpochTrainer's loader skipped an epoch

Severity: wrong answer. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** A callback read one batch at each epoch's end, and the run trained on epochs 0 and 2 of 4.

**Cause.** Any loop over the loader opened the next pass, and filled the queue from which steps were counted.

**Fix.** The trainer gets each step through `get_batch_samples`, and there is no queue. Other loops read the present epoch from its start, and move nothing.

**Test.** `test_it_trains_as_the_plain_trainer_and_resumes_from_any_moment`.

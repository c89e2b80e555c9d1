# Under Accelerate, validating at the top of a step emptied the first validation after a resume

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** The loop took a training batch, took exactly `len(val)` validation batches from an iterator that it kept, and then
stepped. After a resume, the first validation had no batch.

**Cause.** A step was credited to the loop that was last asked for a batch, so the validation loader was saved as one that trains.

**Fix.** A loop that has given all its batches without any step, and whose loader has never trained, yields to any other open loop.

**Test.** `test_accelerate_validates_in_full_if_it_validates_before_each_step` in `tests/trainers/test_resume_after_faults.py`.

**Cost.** None measured. Passing over every used-up loop would have been wrong: a training loop is used up at its last step.

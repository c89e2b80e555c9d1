# A ramp of the batch size repeated records

Severity: wrong answer. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** After a callback raised `gradient_accumulation_steps`, records came again, and the epoch never ended.

**Cause.** Each optimizer step took one entry of the queue, however many batches it had used.

**Fix.** The run begins a new loader at its place when the number changes. The trainer counts micro-batches from its epoch's start or a resume, so the first step after a change can be short, and a resumed ramp can end its pass with another tail. A step that ends within a batch is refused.

**Test.** `test_steps_may_change_their_size_anywhere`.

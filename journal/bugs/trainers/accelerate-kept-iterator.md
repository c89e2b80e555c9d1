# Under Accelerate, a kept iterator emptied the first validation after a resume

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** With an iterator of the validation loader still referenced, that validation had 0 of 40 records.

**Cause.** Its loop stayed open, so the optimizer's steps marked the loader as one that trains.

**Fix.** A step counts for the loop that was last asked for a batch, and for those that go on afterwards. The first rule
alone would miss one of two zipped training loaders. A loader is idle if the loop of its state is closed, or if it has
no batch left and only others train.

**Test.** `test_accelerate_validates_in_full_despite_a_kept_iterator`.

**A kept iterator with batches left,** if it is the latest of its loader, makes the same calls as the first of two zipped
training loaders up to their first step. So no rule at the save can tell them apart. The resumed loop can: if it ends
without a step while another loader trains, it raises an error that says how many records it lacked. A loop that is
broken off before its end raises nothing. `test_accelerate_reports_a_validation_that_a_kept_iterator_shortened`
replaces the case that was expected to fail.

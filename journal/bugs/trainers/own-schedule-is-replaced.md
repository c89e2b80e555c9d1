# A subclass's schedule was replaced in mid-run

Severity: wrong answer. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** A constant schedule that was made in `create_optimizer` became the default linear decay, once an epoch had another length than foreseen. No release had it.

**Cause.** The run decided whose schedule it was before the optimizer existed.

**Fix.** A schedule is planned again only if `create_scheduler` gives the same rates for the old length. Wrapping that method to see who made the schedule was rejected, since DeepSpeed calls it on a copy of the trainer.

**Test.** `test_a_schedule_that_is_made_with_the_optimizer_stays`.

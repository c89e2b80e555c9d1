# Each pass over one epoch drew the same random masks

Severity: wrong answer. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** With `epochs=[epoch] * 3` and loader workers, the same tokens were masked in each pass.

**Cause.** The workers' seeds depended on the epoch, and not on the pass.

**Fix.** A pass whose number is not its epoch's gets another seed. Other runs keep theirs.

**Test.** `test_each_pass_over_one_epoch_draws_other_numbers`.

# A resume after a takedown failed with two hashes

Severity: minor. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** Once the list had grown, a checkpoint from within an epoch was refused with "the data, seed, epoch or sequences differ".

**Cause.** Exclusions move an epoch's positions, and the message knew only of patterns.

**Fix.** The error names exclusions, the position, and both ways on. The resume is still refused. To move the position by itself, it would need the earlier list or job, which
a checkpoint does not have, and for sequences or packed rows no position would fit.

**Test.** `test_a_resume_after_a_takedown_in_mid_epoch_is_told_how_to_go_on`.

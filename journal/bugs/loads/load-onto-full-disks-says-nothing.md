# A load onto full disks waited without a word

Severity: minor. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** `dataset add` stood still for two minutes, and only then said that no space was left.

**Cause.** A load told only of the waits that its coordinator names, and it is the workers that refuse blocks.

**Fix.** It also tells once a block has been refused for lack of space for a few seconds.

**Test.** `test_a_load_onto_full_disks_says_what_it_waits_for`.

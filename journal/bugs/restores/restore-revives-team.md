# A restore brought back a removed team

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** The team was listed again, without its tokens, shares and roots.

**Cause.** Its removal revoked those, but left no mark of its own on the workers.

**Fix.** A team has a random id, and its removal revokes a hash of that. A restore removes it again, and so does the janitor if the mark comes late. Its datasets stay withheld,
so `team add` refuses the name until they are removed, or a namesake would inherit them.

**Tests.** `test_a_restore_brings_back_no_removed_team` and `test_a_namesake_inherits_no_dataset_that_a_restore_withholds`.

**Cost.** 64 bytes on each worker for each removed team. A removal by 0.4.0 or earlier left no mark.

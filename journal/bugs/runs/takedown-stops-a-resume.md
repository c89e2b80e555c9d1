# A resume after a takedown failed with two hashes

Severity: minor. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** Once the list had grown, a checkpoint from within an epoch was refused with "the data, seed, epoch or sequences differ".

**Cause.** Exclusions move an epoch's positions, and the message knew only of patterns.

**First fix.** The error named exclusions, the position, and both ways on, but the resume was still refused.

**Fix.** Exclusions leave the other records their numbers and their order. So `epochs` finds the checkpoint's job by its digest, among those that differ only by fewer exclusions, and reads the numbers around the position in both epochs.
The new position lies between the last surviving record before the old one and the first after it. They must be neighbours, which proves that nothing is skipped or repeated. Checkpoints did not change, so older ones resume too.
Saving the list in the match would have needed no job, but a list may have 16 million records.

**What is still refused.** Sequences and packed rows are cut anew, so no position fits them. Nor is there one once the checkpoint's job is gone, as when a tight quota needed its room. The error names the ways on.

**Test.** `test_a_run_resumes_in_mid_epoch_after_its_takedown_list_has_grown`. `test_a_position_moves_exactly_or_not_at_all` tries all pairs of subsets of six records.
`test_a_resume_after_a_takedown_in_mid_epoch_is_told_how_to_go_on` now removes the job first.

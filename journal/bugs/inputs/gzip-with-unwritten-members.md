# A gzip file lost its unwritten members in silence

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** Of three appends to a `.jsonl.gz`, one was zeros. `shuffle` exited with 0 without those records.

**Cause.** The decoder skipped any number of zeros after a member, as padding.

**Fix.** A load takes them for padding only if they end on a block of 512 bytes and are shorter than tar's record. Reading again stays lenient.

**Test.** `test_zeros_in_the_place_of_a_gzip_member_are_refused`. An older test took 99 zeros at the end for padding, which is just what a lost append of one record leaves.
It now pads as tar does, and demands the refusal of the 99.

# A read-only disk failed the last part of a WebDataset

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** The only live disk with the first part's keys turned read-only. The last part waited for 120 s and failed, though the keys could be read.

**Cause.** Grants had begun to [leave such workers out](load-calls-a-hung-disk.md), and a client knows addresses only from grants.

**Fix.** A grant names them apart, for reading only.

**Test.** `test_a_last_part_reads_the_keys_on_a_disk_that_takes_no_writes` in `tests/faults/test_stuck_workers.py`.

**Cost.** One more field in a grant.

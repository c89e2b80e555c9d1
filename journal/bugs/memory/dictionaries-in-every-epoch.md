# Every epoch held its own dictionaries

Severity: failure. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** Workers reached 76 MB of 64 and downloads failed. A coordinator reached 2.1 GB, and jobs started
without room for their documents.

**Cause.** Each epoch's document embedded its datasets' dictionaries, and the caches did not count all that they held.

**Fix.** An epoch names the place of each dictionary in its dataset. A worker keeps each once, within one budget. See
[the entry on dictionaries](../../dictionaries.md).

**Test.** `test_a_small_worker_serves_more_dictionaries_than_it_keeps_in_memory`,
`test_epochs_find_their_dictionaries_after_their_datasets_are_removed` and
`test_a_segment_of_coded_records_has_the_documented_bytes`.

**Cost.** A change of the stored format. Dictionaries beyond the budget go to a scratch file, which a full disk cannot
hold.

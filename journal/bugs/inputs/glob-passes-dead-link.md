# A glob passed over dead links and hidden folders

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** One week's folder was a link to a volume that was not mounted. `'*/*.jsonl'` gave 20 of 30 records
without a word. A folder named `_w3` was not counted as left out either.

**Cause.** The walk took "nothing is there" for "no match", except at the last wildcard.

**Fix.** Every step of the walk refuses a link to nothing, since what it stood for may have matched. Hidden folders are
counted, on disks and in S3.

**Test.** `test_a_glob_does_not_pass_over_a_dead_link` and `test_a_hidden_folder_is_counted` in
`tests/local/test_listing.py`.

**Cost.** `**` now also refuses a dead link that once led to an unrelated file.

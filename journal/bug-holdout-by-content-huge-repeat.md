# A small holdout by content with a huge repeat takes minutes on a cluster

**Found by** a developer, while fixing another bug.

**How it shows.** A million lines with `--repeat 100000 --holdout 0.000005 --only-holdout` give 500,000 records. By
position the job takes 1 s. By content it was a fifth done after 45 s, and with `--repeat 1000` it took 9 s (one run
each, on a busy machine).

**Cause.** Equal records fall on the same side of a holdout by content, so `MixedRecordsMax` allows for every appearance
of every record, here 10^11, and the job is planned for that many.

**Fix.** None yet: it is open.

**Test.** `test_a_small_holdout_by_content_with_a_huge_repeat_commits` in `tests/open/test_open_jobs.py`, which is
expected to fail.

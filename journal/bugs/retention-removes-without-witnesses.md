# A restore brings back an epoch that retention removed

**Found by** an independent tester (a model).

**How it showed.** The workers fell silent just before `--keep-last` removed it.

**Cause.** Retention counts workers that are not yet known to be dead, and drops its failure to tell them.

**Fix.** None yet.

**Test.** `tests/open/test_open_retention.py` is expected to fail.

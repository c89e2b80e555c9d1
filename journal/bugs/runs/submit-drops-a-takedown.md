# `--after` brought excluded records back

Severity: wrong answer. Fixed in 0.6.0.

**How it showed.** `submit web-v2 --after JOB` dropped the exclusions of `web` without a word. `shuffle --after FOLDER` missed a source that had changed among the records that the folder had not taken.

**Cause.** `submit` trusted that a new name means new data. A folder had no fingerprints, and its audit saw only what it took.

**Fix.** Both commands refuse an unknown source while one with a history is missing, unless `--new-sources` is given. A folder with a mixture [stores its sources' fingerprints](../../named-runs.md).

**Tests.** The last two in `tests/order/test_takedown_names.py`.

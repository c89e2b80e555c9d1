# A pattern took a dataset that was also named

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** `submit 'day-*' day-3` had that day's records twice.

**Cause.** Each word was expanded by itself.

**Fix.** A pattern leaves out what the job names, or an earlier pattern matches.

**Test.** `test_a_pattern_names_two_thousand_datasets` in `tests/cluster/test_mixed_jobs.py`.

**Cost.** To take a dataset twice, name it twice or repeat it.

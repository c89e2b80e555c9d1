# A resume with one more takedown lost its match

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** Under Lightning, the run trained on a dataset that it had not matched, and on a reloaded dataset's excluded record.

**Cause.** An epoch took a state's match only if the requests were equal, with their exclusions.

**Fix.** It uses the rule by which `epochs` accepts a match, which leaves exclusions out.

**Test.** `test_a_resume_with_one_more_takedown_keeps_its_datasets`.

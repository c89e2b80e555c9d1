# A load past its quota was told that its upload was removed

Severity: minor. Fixed in 0.3.0.

**Found by** a developer (a model), once, in a run of the tests.

**How it showed.** `dataset add` failed with "the upload was removed", and did not name the quota.

**Cause.** A coordinator that refuses the only part of a dataset removes the upload before it answers. A renewal could hear of the removal first.

**Fix.** While its part is being recorded, a client waits for that answer. In case that is lost, the other message now names the quota
as a possible cause.

**Test.** `test_a_load_that_is_refused_at_its_end_is_told_of_the_quota` in `tests/operating/test_teams.py`.

**Cost.** None.

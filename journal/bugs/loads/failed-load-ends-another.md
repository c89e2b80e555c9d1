# A failing load ended another of its name

Severity: failure. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** A second `dataset add` of a name failed on a bad file, and the first, from a pipe, failed with it.

**Cause.** Giving up abandoned the upload that both shared.

**Fix.** It is abandoned only if no other load of it is under way.

**Test.** `test_a_load_that_fails_does_not_end_another_of_its_name`.

**Cost.** If the first fails too, the name may stay reserved for two minutes.

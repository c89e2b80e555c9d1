# Under Lightning, a resume with other amounts or another holdout was not checked

Severity: wrong answer. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** From a checkpoint at an epoch's end, a smaller repeat gave records again, and a run without its holdout trained on that.

**Cause.** Those checks need `epochs` to be given the match. A program under Lightning has no bookmark to take it from, and the callback used it only for the very same request.

**Fix.** The callback hands each training loader's saved match to its epoch, whose run then goes on as if it had been given it. Doing that where a loader is asked for its length would have refused loaders that validate on the same dataset.

**Test.** `test_lightning_checks_a_resume_as_a_match_would`, `test_lightning_remembers_what_an_earlier_stage_took`.

**Cost.** A run that changes these on purpose gives `match={}`. Epochs from `submit` or from a folder belong to no run, and are still not checked.

**Again, with other loaders.** Another independent tester (a model) found that matches went to loaders by position, and to none if their number had changed. So a resume that added, removed or reordered a loader could drop its holdout.
Each changed loader now gets the matches that have one of its datasets. One on other datasets still gets the match of its position, which the first patch had lost: it notices a renamed copy.
`test_lightning_checks_a_holdout_whatever_the_other_loaders` shows it. It costs a request for the job's status for each changed loader and match.

# A pattern picked up new datasets although the match was given

Severity: wrong answer. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** A resume from an epoch's end that added `weights=None` or `repeat=[1]` trained on a dataset that had come after the run began. No release did that.

**Cause.** Any other request made the match [an earlier stage's](../trainers/second-stage-after-a-pattern.md), and a new stage matched its patterns anew.

**Fix.** A match names its patterns, and each stands for the same datasets, with the same records, in all later stages. That also outlasts a stage without the pattern.
Under Lightning the checkpoint's match comes only after the loader is made, so there a pattern that has matched otherwise is refused.

| option | why not |
|---|---|
| Leave `None` and `False` out of a request's hash | `repeat=[1]` and any real change would still match anew, and old matches would need a second hash. |
| Refuse the same pattern with other arguments | A second stage with other weights is sound. |
| Keep only the old datasets for any pattern | `web-*` after `web-2023*` is meant to take more. |
| Save each pattern's names | A match of thousands of datasets might outgrow `to_array`. They follow from the names that it has. |

**Tests.** `test_a_pattern_keeps_its_datasets_whatever_else_changes` and `test_lightning_lets_no_other_argument_widen_a_pattern`.

**Cost.** A stage that wants the new datasets names them, or uses another pattern. An earlier release's match does not name its patterns, so it refuses an overlapping one with other arguments, as it did then.

**A bug of this fix.** Another independent tester (a model) found that a later stage was told "no dataset matches" for a pattern with `[[:digit:]]` or a backslash. The names were found again with Python's `fnmatch`, which has neither.
The package now calls C's, as the cluster does. `test_a_later_stage_keeps_what_a_class_or_an_escape_has_matched` shows it.

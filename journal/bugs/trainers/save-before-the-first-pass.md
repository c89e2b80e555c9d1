# A save before the first `set_epoch` skipped passes

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** A run made the passes 0 to 2 over a folder of epoch 3, and saved at step 0, before `set_epoch`. The resume began at 3, and trained on nothing.

**Cause.** No pass had a number yet, so the bookmark saved the folder's.

**Fix.** Outside `epochs`, a bookmark gives 0 until the run's first loop or number. The state still names its folder, so a run that then opens another is refused, and is told where to begin.

| option | outcome |
|---|---|
| Refuse the save | It hits every run over folders that saves at step 0, also from folder 0. |
| Give 0 only if the run has read `epoch` | A program that reads it only when it resumes would still skip its passes. |
| Save no folder, as before the first `follow` | A run that was begun at a later folder would silently go back to the first. |
| **Give 0, and keep the folder** | Chosen. It [sent a run back](step-0-resume-goes-back.md) that was begun at a later pass. |

**Test.** `test_a_save_before_the_first_set_epoch_skips_no_pass` and those after it.

**Cost.** A run that counts folders and was begun by hand at a later one is refused if it resumes from step 0, unless it takes `max(first, bookmark.epoch)`. It has trained on nothing by then.
Such a state of 0.4.0 still gives the folder's number, since it equals one from the start of a later folder.

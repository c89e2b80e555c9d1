# A bookmark guessed wrongly whether a run counts epochs or passes

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** Over the folders of epochs 1 to 3, with two passes each, a resume gave 0 of 11 batches. After a bookmark of 0.4.0, a run of passes
over one folder repeated a pass at its second resume.

**Cause.** 0.4.0 gave the pass as `epoch`, and programs over one folder rely on that. The guess that a run is one of those was never taken back, and
was not made for an old bookmark.

**Fix.** An old bookmark goes on counting passes. A second folder after one with several passes ends the guess. Within the first folder it is still
open, since both kinds of run make the same calls.

**Second fix.** Within the first folder, no guess is needed. The lower of the two numbers is right for both kinds of run: one that counts folders
gets its first one, and one that counts passes goes through empty ones up to its own. That holds until the folders show what the run counts: several passes over one mean
folders, and a number that does not rise means passes. A first draft also concluded passes from a lowered number. An independent tester (a model) numbered passes by the step, and resumed with nothing.

Where both kinds make the same calls, the bookmark errs low, and the wrong folder is then refused. That happens to a run that counts passes and gives each folder two, and to
one that counts folders from 1 and passes from 0. A bookmark of 0.4.0 whose two numbers were equal no longer goes on counting passes, since a run that counts folders then lost its epoch.

**Third fix.** Folders that come in turn defeated that too, so [the guess is gone](bookmark-over-folders-in-turn.md).

**Cost.** A run over folders from 1 on, whose passes begin at 0 in each, is told 0 in its first pass. It needs the `max(1, bookmark.epoch)` that its first start needs.

**Test.** `test_a_bookmark_resumes_whether_a_run_counts_folders_or_passes` and `test_a_run_resumes_twice_after_a_bookmark_of_0_4_0`, which resume from every step.

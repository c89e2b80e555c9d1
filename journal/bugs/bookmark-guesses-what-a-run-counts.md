# A bookmark guessed wrongly whether a run counts epochs or passes

**Found by** an independent tester (a model).

**How it showed.** Over the folders of epochs 1 to 3, with two passes each, a resume gave 0 of 11 batches. After a bookmark of 0.4.0, a run of passes
over one folder repeated a pass at its second resume.

**Cause.** 0.4.0 gave the pass as `epoch`, and programs over one folder rely on that. The guess that a run is one of those was never taken back, and
was not made for an old bookmark.

**Fix.** An old bookmark goes on counting passes. A second folder after one with several passes ends the guess. Within the first folder it is still
open, since both kinds of run make the same calls.

**Test.** `test_a_bookmark_counts_the_epochs_of_folders_that_are_numbered_from_one`, `test_a_bookmark_of_0_4_0_goes_on_counting_passes`, and
`test_a_bookmark_names_a_first_folder_whose_epoch_is_not_0`, which is expected to fail.

# A bookmark over folders that come in turn repeated passes

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model), as a lead.

**How it showed.** A run took two folders in turn, made two numbered passes over each, and counted passes from `bookmark.epoch`, as 0.4.0 allowed. From 6 of its 21 steps it
repeated four passes without an error, and from most others it was refused.

**Cause.** The bookmark [guessed](bookmark-guesses-what-a-run-counts.md) from two passes over one folder that the run counts folders, and gave the folder's number. The resume began with that
folder's first turn, whose lower pass took the state, as for a program that counts anew. The opposite guess was wrong too: over folders that all have one number, a run that counts its folders
was given its pass, and left passes out.

**Fix.** The guess and its five rules are gone. `epoch` is the lower of the two numbers for as long as the passes' numbers never fall. The bookmark lists the passes that the
run has made over each folder, and at a resume those are empty. Any other loop over another folder is refused.

| option | outcome |
|---|---|
| A sixth rule, for a folder that comes again | A run that counts turns makes the same calls, and would be given too high a number. |
| Every pass below the saved one is empty, over any folder | A run that numbers its passes with `enumerate` [loses its epoch](lower-pass-number-skips-an-epoch.md). |
| **Only passes that were made are empty** | Chosen. |

A bookmark of 0.4.0 has no such list. Once a run has gone on at its pass, all lower numbers count as made, over any folder.

**Without rising numbers.** At first `epoch` stayed the folder's number, also in a later round. An independent tester (a model) ran `range(bookmark.epoch, 6)` over two folders in turn, and resumed with 23 steps for 3.
So `epoch` now refuses a loaded state of a folder that had come before. The save is not refused, since a run with a count of its own resumes exactly. A run that goes round `folders[bookmark.epoch:]` until it has made its steps
was sound, and now needs numbers. Several unnumbered passes in a row over one folder still give its number, which a run over folders needs.

**What an independent tester (a model) found in this fix.** At first the numbers had to rise. A run that gives all folders of a round one number was then told its folder's, and could end with nothing to do. Equal
numbers now count too, and the state records a fall. The tester also saved between `follow` and `set_epoch`, which lost the pass's number in 0.4.0 too. That save is refused if the epoch has had numbered passes.

**Test.** The plans "in turn" of `test_a_bookmark_resumes_whether_a_run_counts_folders_or_passes`, and the five tests after it.

**Cost.** A state grows by about 30 bytes for each folder with numbered passes. A run that counts passes by `bookmark.epoch`, over folders with lower numbers, opens those again and makes
empty loops. `bookmark.pass_number` spares it that.

# After a takedown, a run of phases keeps its old epochs

**Found by** an independent tester (a model).

**How it showed.** With `keep_last=2` and one more exclusion at each resume, the earlier epochs stayed.

**Cause.** A resumed run removes only jobs with its own exclusions, since others may be another run's.

**Fix.** The run's match has hashes of its exclusions, and of the lists that it had before, each with the last epoch that it may have been submitted for.
A resumed run that is given the match removes those jobs too. That includes the epoch that had been shuffled ahead, so it lists the jobs in its first three epochs.

**Without the match, no fix is possible.** Take a run that has made epoch 0 with one list. A resume at epoch 2 with a longer list sends the same requests as
a second run that has always had the longer list, and has got to epoch 2 before the first. The one should remove epoch 0, and the other must not. To take
every shorter list for the run's own would delete another run's epoch, so those jobs stay.

**Test.** `test_phases_remove_their_epochs_from_before_a_takedown` in `tests/trainers/test_passes.py`. Its namesake in `tests/open/` gives no match, and is expected to fail.

# After a takedown, a run keeps its old epochs

Severity: minor. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** With `keep_last=2` and one more exclusion at each resume, the earlier epochs stayed.

**Cause.** A resumed run removes only jobs with its own exclusions, since others may be another run's.

**Fix.** The run's match has hashes of its exclusions, and of the lists that it had before, each with the last epoch that it may have been submitted for.
A resumed run that is given the match removes those jobs too. That includes the epoch that had been shuffled ahead, so it lists the jobs in its first three epochs.

At first only runs with `mixture` did so, and others stopped at their quota. Now all share that code, so every run with `keep_last` has a match. If its quota needs the room, a run also removes
the epoch that had been shuffled ahead with the old list.

**Cost.** A fork that starts from another run's match with other exclusions looks like a resume, and removes that run's epochs from the time of the fork. If that run still reads one, it shuffles it again.

**After a rollback,** the old epochs more than one past the checkpoint stay, as a later tester found. They are just what a parent has that goes on beside its fork, so
they cannot be removed safely. [Named runs](../../named-runs.md) have since replaced this fix, and remove them.

**Without the match, no fix is possible.** Take a run that has made epoch 0 with one list. A resume at epoch 2 with a longer list sends the same requests as
a second run that has always had the longer list, and has got to epoch 2 before the first. The one should remove epoch 0, and the other must not. To take
every shorter list for the run's own would delete another run's epoch, so those jobs stay.

**Test.** `test_phases_remove_their_epochs_from_before_a_takedown` in `tests/trainers/test_passes.py`, and two in `test_own_epochs.py`. The first one's namesake in `tests/open/` gives no match, and is expected to fail.

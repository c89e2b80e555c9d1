# A loader that is used for several passes loses one at a resume

**Found by** a developer (a model), as the limit of [another fix](accelerate-later-loader-finished.md).

**How it shows.** A program loops over the same loader several times, and saves between two passes. The resumed run begins the next
pass, which has no batches, and nothing says so. Under Accelerate that holds for one prepared loader, and for each of two that train in turn.

**Cause.** A loaded state applies to the next loop, and this state has no batch left.

**Fix.** A program that resumes in the saved pass makes the same calls, so it must say which pass it is in. `loader.set_epoch` numbers the
passes, and a state does not apply to a later one. Without numbers, a state from after a loop raises an error as soon as the loader is known
to be used again: at once if it was before the save, and otherwise at its next loop.

**What no loader can tell.** A run of two passes without numbers that saves between them makes exactly the calls of a run that saves after its
only epoch, whose resumed loop must be empty. To refuse both would break the manual's loop.

**Test.** `test_numbered_passes_resume_with_the_next_one` and `test_a_resume_between_passes_without_numbers_is_refused`.

# A loader that is used for several passes loses one at a resume (open)

**Found by** a developer (a model), as the limit of [another fix](accelerate-later-loader-finished.md).

**How it shows.** A program loops over the same loader several times, and saves between two passes. The resumed run begins the next
pass, which has no batches, and nothing says so. Under Accelerate that holds for one prepared loader, and for each of two that train in turn.

**Cause.** A loaded state applies to the next loop, and this state has no batch left.

**Why it is open.** A program that resumes in the saved pass makes the same calls, and a whole loop would make it train on that pass
twice. The manual's recipe makes a new loader for each epoch, and resumes with the saved epoch's.

**Test.** `test_accelerate_resumes_reused_loaders_between_two_passes` in `tests/trainers/test_resume_after_faults.py` is expected to fail.

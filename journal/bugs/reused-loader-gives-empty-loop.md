# A loader that is used for several passes loses one at a resume

**Found by** a developer (a model), as the limit of [another fix](accelerate-later-loader-finished.md).

**How it shows.** A program loops over the same loader several times, and saves between two passes. The resumed run begins the next
pass, which has no batches, and nothing says so. Under Accelerate that holds for one prepared loader, and for each of two that train in turn.

**Cause.** A loaded state applies to the next loop, and this state has no batch left.

**Fix.** A program that resumes in the saved pass makes the same calls, so it must say which pass it is in. `loader.set_epoch` numbers the
passes, and a state does not apply to a later one. Without numbers, a state from after a loop is refused.

**A first fix left a hole.** It raised the error only once the loader was known to be used again. A run of two passes that saves between them makes
exactly the calls of a run that saves after its only pass, so its second pass was still empty. Now both are refused. The manual's loop goes on
working, because it gives `Client.epochs` the number of the epoch to begin with. What breaks is a run on folders or single jobs that resumes in an epoch that it had
finished, as our own `pretrain.py` did. It gets an error before it has trained on anything. Reading `bookmark.epoch` first counted as
numbering the pass too. A tester (a model) only logged it, and got the empty pass again.

**What no loader can tell.** Two unnumbered passes over one epoch of `Client.epochs` count as one, which is noticed only from a third on.
To refuse that too would stop every run of the manual's loop that saves at an epoch's end. Its test is in `tests/open/`.

**Test.** `test_numbered_passes_resume_with_the_next_one` and `test_a_resume_between_passes_without_numbers_is_refused`.

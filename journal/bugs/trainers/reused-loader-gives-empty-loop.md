# A loader that is used for several passes loses one at a resume

Severity: wrong answer. Fixed in 0.4.0.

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

**A second hole.** Two unnumbered passes over one epoch of `Client.epochs` counted as one. Three rules now narrow that, each from a fact:

- An epoch's number stands for the pass only while the generator `epochs` is suspended at it. A program that takes one epoch out, to make several
  passes over it, is treated as one on a folder.
- A loader whose state was saved after a loop's end refuses another loop under the same number. So the program fails in its first run, before it needs a
  resume. That also covers two passes after one `set_epoch`.
- A state with a number does not resume in a pass without one, nor the other way round. Otherwise a program that followed the error's advice would get the
  empty pass from its old checkpoint.

**Cost.** A program that saves after a numbered pass and then evaluates on the same loader is refused too. It needs a second loader.

**What no loader can tell.** Within a `for` over `epochs`, a program may end right after its save, or make a new loader for its second pass. The first makes exactly the calls of the manual's loop with
a save at each epoch's end, and the second those of that loop with an evaluation. The resumed pass is still empty. Refusing every unnumbered
state from after a loop would close that with less code, but it would stop the common program at its resume to protect a rare one. Its test is in `tests/open/`, and is expected to fail.

**Tests.** Those from `test_numbered_passes_resume_with_the_next_one` on, in `tests/trainers/test_resume_matrix.py`.

## Later

A second pass by a new loader is now refused when it is saved, which an evaluation never is. An `EpochLoader` also
refuses an unnumbered second pass outside `epochs`, where only the resume did. A run that dies between its first save and its second pass is still
open. Both of its runs make exactly the calls of the manual's loop, which must get the empty pass, so no loader can serve both.

## What the other epochs show

One epoch cannot tell the two programs apart, but the others of its series can. If an earlier epoch's only loader has made two unnumbered passes, the saved
place says so, and its resume is refused before the first batch. If a later epoch's does so after a resume with an empty loop, that loop raises an error, late but not never.
A second loader on the epoch may be an evaluation that is used twice, so then nothing is concluded.

**No fix is possible for the rest.** Let a run of one pass and a run of two each make their first loop, save, and be killed. They have made the same calls, so their
checkpoints are equal. Each resumes by opening that epoch, loading the state, making one loop and asking for the next epoch. The manual of 0.4.0 promises the
first an empty loop and no error, so the second gets the same. That remains for a run in which no other epoch shows its second pass.

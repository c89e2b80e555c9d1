# A run that was begun at a later pass resumed at pass 0

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model), in [the fix before](save-before-the-first-pass.md). Part of it is open.

**How it showed.** A run took `bookmark.epoch if resuming else 2`, made the passes 2 and 3 over a folder of epoch 2, and saved before `set_epoch`. Its resume made four passes. 0.4.0 was exact.

**Cause.** Up to the save, it makes the calls of a run that begins at pass 0. 0.4.0 guessed the folder's number, and the earlier fix guessed 0.

**Fix.** If the run read `epoch` before `follow`, it got 0, and so does its resume, which then begins as the run did. Otherwise the state has the new key `lacks_start`, and a resume's `epoch` is refused.
A read after `follow` does not count, since it may just name a checkpoint.

| option | outcome |
|---|---|
| Refuse `epoch` from every such state | It also stops the runs that take `max(first, bookmark.epoch)`, which are exact. |
| Refuse over a folder of epoch 0 too | It stops the common `bookmark.epoch if resuming else 0`. |
| Refuse the save | It stops runs that never resume from it. |
| **Refuse `epoch` if the run had not read it** | Chosen. |

**What is left.** A run that reads `epoch` and then begins elsewhere still resumes at 0. If it begins at its folder's number, 0.4.0 was exact. A run that begins at a later pass over a folder of epoch 0 resumes at 0 too, as in 0.4.0.
Both make the calls of a run that begins at 0.

**Test.** Those named `*_a_run_that_never_asked` in `tests/trainers/test_passes.py`. For what is left, `test_a_run_that_began_by_hand_at_a_later_pass_is_not_sent_back` is expected to fail.
Two earlier tests now read `epoch` in the run that saves, as their resumes do.

**Cost.** A run that reads `epoch` only when it resumes, or only after `follow`, cannot use it from such a state. It has trained on nothing by then.

# A bookmark took the number of a pass for that of the epoch

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** The manual's loop with two numbered passes an epoch resumed with 0 of 370 records, and exited 0.

**Cause.** One field stood for both numbers. And a loaded state applied to an earlier pass too, so the right epoch alone would
have repeated a pass.

**Fix.** A place has both numbers. After a load, earlier passes are empty.

**Test.** `test_a_bookmark_keeps_the_epoch_and_the_pass_apart`, and `tests/trainers/test_combinations.py`.

**Cost.** A program that counted passes by `bookmark.epoch` now goes through empty ones first, unless it reads `pass_number`. A bookmark
of 0.4.0 with a numbered pass never held its epoch's number, and still gives that of the pass.

## The bookmarks of 0.4.0

The epoch's number cannot be had from such a bookmark: it has only hashes, which cover the shards' checksums too.

| option | outcome |
|---|---|
| `bookmark.epoch` raises | It refuses the common run, whose passes have their epochs' numbers, and whose bookmark has the same keys. |
| It gives 0, and the epochs before the saved one are empty | The common run would shuffle all its old epochs again, and need folders that are gone. |
| **It gives the pass, and what follows is checked** | Chosen. |

Another epoch's loader was always refused, and the error now says what to do. `Client.epochs` refuses an empty range while such a bookmark waits. Once the
right epoch is given by hand, its earlier passes are empty.

A run over folders whose range is empty calls nothing more, like a program that loads a checkpoint only to evaluate it. There is no call to raise from,
so the bookmark logs an error as it ends. The exit status stays 0. `test_a_bookmark_of_0_4_0_with_a_numbered_pass_names_its_epoch` is still expected to fail.

The first option was tried once more, since it closes that case and needs no table of the process. It was taken back at a review: released checkpoints of the common run must resume without a changed program.
Both runs have equal states, and have made equal calls, when they read `bookmark.epoch`, and the idle one makes no other. So no fix is possible.

# A bookmark took the number of a pass for that of the epoch

**Found by** an independent tester (a model).

**How it showed.** The manual's loop with two numbered passes an epoch resumed with 0 of 370 records, and exited 0.

**Cause.** One field stood for both numbers. And a loaded state applied to an earlier pass too, so the right epoch alone would
have repeated a pass.

**Fix.** A place has both numbers. After a load, earlier passes are empty.

**Test.** `test_a_bookmark_keeps_the_epoch_and_the_pass_apart`, and `tests/trainers/test_combinations.py`.

**Cost.** A program that counted passes by `bookmark.epoch` now goes through empty ones first, unless it reads `pass_number`. A bookmark
of 0.4.0 with a numbered pass never held its epoch's number, and still gives that of the pass.

# A repeated export left a wrong card

**Found by** an independent tester (a model).

**How it showed.** A lost card of `csv:backslash` came back as the one that makes `load_dataset` fail, and a damaged
card stayed.

**Cause.** The export only asked whether a card was there, and assumed backslashes everywhere.

**Fix.** A card that this output could not have is written again. For `csv:backslash` the shards are read first.

**Test.** `test_a_repeat_gives_back_the_card_that_was_lost_or_cut` in `tests/cluster/test_export.py`.

**Cost.** A repeated export replaces a card that was edited by hand, or written by 0.2.0. For `csv:backslash` the
coordinator then reads the whole folder once.

# A repeated export left a wrong card

Severity: minor. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A lost card of `csv:backslash` came back as the one that makes `load_dataset` fail, and a damaged
card stayed.

**Cause.** The export only asked whether a card was there, and assumed backslashes everywhere.

**Fix.** A card that differs from this output's is written again. It [no longer depends](load-dataset-guesses-types.md) on the shards' bytes.

**Test.** `test_a_repeat_gives_back_the_card_that_was_lost_or_cut` in `tests/cluster/test_export.py`.

**Cost.** A repeated export replaces a card that was edited by hand, or written by an earlier release.

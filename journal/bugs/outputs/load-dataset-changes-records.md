# `load_dataset` changed dates, and cut lines at a CR

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** With the `features` that the manual advised, `2020-01-05` came back as `2020-01-05 00:00:00` in every record. A `.txt`
record with a lone CR became two.

**Cause.** `datasets` guesses first and casts afterwards, and it opens text with universal newlines. No setting of the card changes either.

**Fix.** For JSON the manual and the card advise only `open_folder`. Writers look for a lone CR, and the card then makes `load_dataset` raise. An
export's card is written by a coordinator that sees no records, so whoever writes or checks such a shard leaves a note.

**Test.** `test_no_line_is_cut_at_a_lone_cr` and `test_the_card_advises_nothing_that_changes_values`.

**Cost.** One `memchr` over each `.txt` shard. The card of JSON lines has changed. I first changed that of all formats, and the test of stored folders caught it.

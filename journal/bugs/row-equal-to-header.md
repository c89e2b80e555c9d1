# A row that equals the header can be misjudged

**Found by** an independent audit (by a model).

**How it shows.** In files that were joined with `cat`, a repeated header of one name or of numbers becomes a record. Under any other header, a
record with the same words is skipped.

**Why no fix is possible.** The joined files and the one file with such a record are the same bytes. `text` is an ordinary row of a column
`text`, and `0,1` one of a table of numbers, so refusing them would refuse ordinary tables. Refusing the others would refuse all joined files. The
likelier reading is taken, skipped rows are counted, and a note says when equal rows stay records.

**Test.** `test_a_row_that_equals_the_header_is_taken_for_what_it_is` in `tests/open/test_open_caveats.py`, which is expected to fail.

# A first row was taken for a header or a record in silence

**Found by** an independent tester (a model).

**How it showed.** A `.csv` file of sentences without a header lost its first record to the top of every shard. A `.tsv`
header of single words, and a repeated header of one name or of numbers, became records.

**Cause.** No rule can tell. `word,lemma` above other pairs of words is the same bytes with or without a header, and
`text` is both a name and a possible row.

**Fix.** The format's convention stays, and `shuffle` and `dataset add` now say what they took for the header, with the
flag for the other reading. Refusing all that is in doubt would refuse most tables of text.

The notes were at first missing from `--json`, from `--dry-run`, and for a `.tsv` file among `.txt` files, and the advised
flag lacked the separator. Every command that reads such files gives them now. Python and HTTP load no files.

**Test.** `test_the_result_says_what_counted_as_a_header` in `tests/local/test_torn_rows.py`.

**Cost.** One or two more lines of output, and the field `header_notes`.

**Why nothing more is possible.** Take a table with a header, and the headerless table whose first record has those
same words. They are one file, so any rule is wrong for one of them. Whoever neither reads the note nor names the format
gets the convention. `test_a_table_of_sentences_without_a_header_keeps_its_first_row` is expected to fail.

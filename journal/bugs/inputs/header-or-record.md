# A first row was taken for a header or a record in silence

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A `.csv` file of sentences without a header lost its first record to the top of every shard. A `.tsv`
header of single words, and a repeated header of one name or of numbers, became records.

**Cause.** No rule can tell. `word,lemma` above other pairs of words is the same bytes with or without a header, and
`text` is both a name and a possible row.

**Fix.** The format's convention stays, and `shuffle` and `dataset add` now say what they took for the header, with the
flag for the other reading. Refusing all that is in doubt would refuse most tables of text.

The notes were at first missing from `--json`, from `--dry-run`, and for a `.tsv` file among `.txt` files, and the advised
flag lacked the separator. Every command that reads such files gives them now. Python and HTTP load no files.

The commonest case can be refused after all: pairs of sentences, or documents, without a header. Names of columns are no prose.
Surveys have questions for a header, so prose counts only above prose, and only if every field is prose or one has over 256 bytes.

**Test.** `test_the_result_says_what_counted_as_a_header`, `test_a_first_row_of_sentences_is_not_taken_for_a_header` and
`test_a_header_may_have_long_names_and_questions` in `tests/local/test_torn_rows.py`.

**Cost.** One or two more lines of output, and the field `header_notes`. A survey that has nothing but questions and free answers
needs `--format csv`.

**Why nothing more is possible.** Take a table with a header, and the headerless table whose first record has those
same words. They are one file, so any rule is wrong for one of them. Whoever neither reads the note nor names the format
gets the convention. A refusal would have to meet `prompt,response` above texts, and every list of words or of their
translations, which are the most ordinary tables of all. So it is the format's rule, which `test_a_first_row_of_words_is_what_the_format_says` holds.

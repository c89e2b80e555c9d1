# A quoted TSV field was cut if each of its lines had all columns

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** pandas writes the text `a`, LF, `b`, tab, `c` as `1<TAB>"a` and `b<TAB>c"`. Under `--format tsv`, and also
without a flag, that became two records, and the exit status was 0.

**Cause.** Each line was judged with its neighbour. The same two lines are sound rows of a corpus of sentences, in which a
quotation begins in one row and ends in the next.

**What failed.** A first fix refused every such pair of lines, and so most corpora with dialogue. It was taken back.

**Fix.** The rest of the file tells them apart. A program that quotes fields never writes a quote that breaks the rules, and plain
text with dialogue soon has one, as in `"No," he said.` So a file is refused, with both flags, only if all of it is a sound
quoted table, some row of which has several lines. Such a file has two right readings.

**Test.** `test_a_quoted_field_whose_lines_have_all_columns_is_not_cut` in `tests/local/test_torn_rows.py`. Two older cases
required tiny files with two readings to pass. Each now has one more stray quote, and the first test requires that both flags read the
old form.

**Cost.** Lines with quotes are scanned once more, until the first stray quote. The refusal comes only at the file's end. Plain
text whose only quotes enclose whole rows needs `tsv:unquoted`.

**A second fix.** A quote in the middle of a field, as in `5" disk`, no longer shows that quotes are plain, since `tsv:quoted` reads such a
file too. And without `--format`, only the first 64 KiB had counted, since threads split a file of `lines`. Not splitting it would have
put every large `.tsv` file on one thread. Instead, a reader whose piece has a line that ends within quotes reads the file from its start,
up to the first broken quote. So the verdict is that of the whole file, whatever the pieces (`Input.WhetherQuotesArePlainDoesNotDependOnUnits`).

The same reading now chooses the advice. eshuf had advised `--format tsv` for a table of quoted fields, whose values then kept their quotes
in Python (`test_the_advised_format_gives_the_fields`).

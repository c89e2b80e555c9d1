# A quoted TSV field was cut if each of its lines had all columns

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

**What remains.** A file that has both a quoted line break and a stray quote fits neither reading, and no rule can say which
quotes are meant. And without `--format`, a `.tsv` file is `lines`, which threads and workers split anywhere, so no reader sees all
of it. A verdict from each piece would depend on the number of threads, so only the first 64 KiB count.
`test_a_quoted_field_is_not_cut_where_nothing_else_shows_quoting` is expected to fail for both.

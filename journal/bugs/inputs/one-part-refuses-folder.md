# One ordinary part got its whole folder refused

Severity: failure. Fixed in 0.4.0.

**Found by** an independent tester (a model).

**How it showed.** A part of Spark's JSON with a single nested row was "one JSON object". A part of a TSV table whose first text was one word
"looked like a header". A header of names and then years "looked like data".

**Cause.** Each file was judged alone, so the chance of a false refusal grew with the number of parts.

**Fix.** Among numbered parts of one table, the largest answers for all, and for tables also the first, since
`split` leaves the header there. The listing chooses it by names and sizes. To compare the starts of all files would have cost a request for
each object. Three years in a row are names of columns, unless another row has such a run too.

**Test.** `test_one_part_settles_the_doubts_about_the_others` and its neighbours in `tests/local/test_text_inputs.py`.

**What failed.** At first any number in a name made a part, and only the first table was searched. A tester (a model) showed that `set-2.tsv`
then lost its header among the records, as did all parts if the first had nothing but the header. Now only a long number counts, which programs
write and people do not.

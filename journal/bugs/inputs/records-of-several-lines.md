# Records of several lines were torn apart

Severity: wrong answer. Fixed in 0.4.0.

**Found by** an independent tester (a model).

**How it showed.** WET, FASTA, FASTQ, CoNLL-U and ARFF files were shuffled line by line, with exit status 0.

**Cause.** An unknown extension means `lines`.

**Fix.** They have rows in `magic.cc`, by name, by first bytes or by both, and `--format lines` ends the doubt. `.fa` needs both, since parallel
corpora give it to Persian. To refuse all unknown extensions was set aside: `.en`, `.log`, `.src` and no extension at all are ordinary.

**Test.** `test_text_that_is_no_list_of_lines_is_refused` in `tests/local/test_bundles.py`.

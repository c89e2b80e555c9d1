# Tokens of two widths were mixed

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** llm.c files with tokens of 2 and of 4 bytes were shuffled together, and the headers that told them
apart were dropped.

**Cause.** Each header was checked only against its own file.

**Fix.** If the first file has such a header, all are compared. The format keeps the width, so parts and datasets are
compared too.

**Test.** `test_only_tokens_become_rows_of_tokens` and `test_datasets_with_tokens_of_two_widths_are_not_mixed` in
`tests/cluster/test_binary_inputs.py`.

**Cost.** One more small read of each such file.

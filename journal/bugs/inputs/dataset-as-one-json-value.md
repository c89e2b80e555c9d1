# A dataset in one JSON value became one record

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** SQuAD's layout and pandas' default `to_json` gave an epoch of one record.

**Cause.** One object on one line is a valid JSON line.

**Fix.** If names chose the format, a sole line that holds arrays or objects is refused. See
[text-checks.md](../../text-checks.md).

**Test.** `test_a_file_that_is_not_what_its_name_says` in `tests/local/test_text_inputs.py`.

**Cost.** A real single record needs `--format jsonl`.

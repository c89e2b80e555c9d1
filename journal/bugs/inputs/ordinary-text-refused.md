# Ordinary text was refused, even eshuf's own output

Severity: failure. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** A first row such as `Hi,Hello`, one column with `;`, markup, logs and JSON lines in Shift-JIS were
refused.

**Cause.** Guesses about damage were too eager, and `--format` did not end them.

**Fix.** Those guesses are gone or narrower, `--format` ends the rest, and a shard is read as its manifest describes it.
See [text-checks.md](../../text-checks.md).

**Test.** `test_an_ordinary_file_needs_no_flag` in `tests/local/test_text_inputs.py`. Also
`tests/local/test_own_output.py`.

**Cost.** A row of units is now a record unless it has at least two different ones.

# UTF-16 without a mark was cut at its LF bytes

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** Every record began with the last byte of the one before.

**Cause.** Only the byte order mark was looked for.

**Fix.** The zeros beside spaces and LFs show it. See [text-checks.md](../../text-checks.md).

**Test.** `test_utf16_without_a_mark_is_refused_in_any_script` in `tests/local/test_text_inputs.py`.

**Cost.** Nothing that users notice.

# Up to four lines that ended with CR became one record

**Found by** a developer (a model), who saved sample files again in 196 ways.

**How it showed.** A `.txt` file of four lines with CR line ends was shuffled as one record. One of five was refused.

**Cause.** A line that ends with LF may hold three CRs or NULs as text. But the reader had added that LF itself.

**Fix.** None is tolerated of a kind that also ends the line. To tolerate none in any file without LF would have refused
documents of one line for a single U+2028.

**Test.** `test_other_line_ends_get_one_refusal` in `tests/local/test_text_inputs.py`.

**Cost.** A file of one CRLF line with another CR in it needs `--format lines`. Up to four lines are still one record if
the last has no line end at all.

# Up to four lines that ended with CR became one record

Severity: wrong answer. Fixed in 0.3.0.

**Found by** a developer (a model), who saved sample files again in 196 ways.

**How it showed.** A `.txt` file of four lines with CR line ends was shuffled as one record. One of five was refused.

**Cause.** A line that ends with LF may hold three CRs or NULs as text. But the reader had added that LF itself.

**Fix.** None is tolerated in a file that has no LF and ends with one of them. To tolerate none in any file without LF would
have refused documents of one line for a single U+2028. The first fix did not ask whose the LF was, and refused a sound line that
ended with U+001E and LF, which `test_ten_thousand_tiny_files_need_few_descriptors` showed.

**Test.** `test_other_line_ends_get_one_refusal` and `test_a_single_line_may_hold_another_line_end` in
`tests/local/test_text_inputs.py`.

**Cost.** Nothing. Up to four lines are still one record if the last has no line end at all.

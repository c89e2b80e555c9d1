# Binary data that is named as text is cut at each LF

**Found by** an independent audit (by a model).

**How it shows.** Random bytes in `a.txt` or `a.tsv` are shuffled as lines. Under any other name they are refused.

**Why it is open.** The manual promises that NUL and invalid UTF-8 in a text file pass through, and lines of random bytes are such a file. The check was
tried on these names, and refused them ([text-checks.md](../text-checks.md)). Formats that have magic bytes are refused under any name.

**Test.** `test_binary_data_that_is_named_as_text_is_refused` in `tests/open/test_open_caveats.py`, which is expected to fail.

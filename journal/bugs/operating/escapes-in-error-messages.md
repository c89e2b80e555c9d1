# Terminal escapes in a file's name reached standard error

Severity: minor. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** A file or a tar member had escapes in its name, and an error about it cleared the screen and set the
window's title.

**Cause.** Tables replaced control characters, but the last error and the notice of a retry did not.

**Fix.** They replace them too. An error keeps its line breaks.

**Test.** `test_an_error_shows_the_escapes_of_a_name_as_text`.

**Cost.** None.

# A full standard error aborted a command

Severity: failure. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** With standard error on a full disk, an error ended in SIGABRT instead of status 1, and a notice ended good work.

**Cause.** `fmt::print` throws if it cannot write, also in the handler that reports the last exception.

**Fix.** The program replaces the stream once, at its start, by one that drops what it cannot write. A guard at each notice would have
been forgotten at the next one.

**Test.** `test_a_full_standard_error_changes_no_outcome`.

**Cost.** None.

# `locate --exclusions` on a shared job hit the reader's own dataset

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** It printed `web:N` for another team's `web`, and the reader had a `web` too.

**Cause.** Positions and recipes had the names as the job's owner gave them.

**Fix.** Both name datasets as the caller must.

**Test.** `test_locate_gives_lines_that_exclude_that_record`.

# A rebuild from files in place went on after their root was withdrawn

Severity: leak. Fixed in 0.5.0.

**Found by** a search for more mistakes like [that of repairs and loads](withdrawn-root-is-still-read.md) (by a model).

**How it showed.** A rebuild kept waiting for its files for 12 s after the withdrawal, until it gave up for another
cause.

**Cause.** It checked the roots only as it began.

**Fix.** It watches them as a job does.

**Test.** `test_a_rebuild_under_way_ends_when_its_root_is_withdrawn`.

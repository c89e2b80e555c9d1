# After a restore, the drain of silent workers releases newer data

**Found by** an independent tester (a model).

**How it showed.** An older backup was restored, and the holders of newer data were off. `drain --wait` said that they held nothing that is needed.

**Cause.** Only orphans that a live worker shows make such a drain wait, and nothing remembers what a silent one had.

**Fix.** None yet.

**Test.** `tests/open/test_open_newer_data.py` is expected to fail.

# One lost disk destroyed an epoch of files in place

Severity: loss. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** An epoch of an in-place file was made with `--no-spare`. The file grew, one disk was lost, and the epoch could
not be read.

**Cause.** An epoch may do without spares because its datasets can make it again. Files in place may change, so their epochs get
all copies before the commit, but with `--no-spare` all was one.

**Fix.** An epoch with any dataset in place keeps its spares, whatever was asked. Its status shows the true number of copies.

**Tests.** `test_files_left_in_place_keep_their_spares`.

**Cost.** Such an epoch takes N times its size, and commits only once the copies are made. Epochs that an earlier release accepted
keep their one copy.

**What else was tried or weighed.** Refusing the pair is as safe, but would stop programs that work today.

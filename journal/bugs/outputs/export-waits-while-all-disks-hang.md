# An export waited without end, and without a word, while all disks hung

Severity: failure. Fixed in 0.5.0.

**Found by** a review of the project's known limits (by a model).

**How it shows.** The only worker's disk hangs. `eshuf health` says so, but `eshuf export` is still waiting after its patience of 120 s.

**Cause.** `ExportRun::Ask` gives a worker up only if it is *stuck*, and none is while all disks hang. The patience is checked only between calls.

**Fix.** A worker whose disk has hung for the whole patience, with no byte of progress, is given up too. And a running export has
`waiting_for`, which the command prints: a disk, other exports, memory, a rebuild, the folder, or a worker's failure.

**Way not taken.** Giving such a worker up after 5 s, as a stuck one is, would start shards again and again on disks that are all very slow.

**Test.** `test_an_export_ends_while_all_disks_hang`.

**Cost.** One more field in a worker's progress. Older workers leave it out.

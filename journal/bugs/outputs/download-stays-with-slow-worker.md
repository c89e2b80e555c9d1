# An HTTP download stays with a slow worker

Severity: minor. Open.

**Found by** the simulator, in one of 182,000 seeds.

**How it shows.** One machine's link is ten times slower than the others', at 0.2 MB/s. A download of a shard of 8.8 MB passes the 45 s that the simulator allows.

**Cause.** The coordinator sends a download to a holder of its first bytes, and all of the shard passes through that worker. The slow machine was the only
holder, one second after the commit, and no job had found it late.

**Why it is open.** A plain HTTP client cannot be moved to another worker within a response. Breaking the download off would fail clients that do not
resume. `eshuf get` and the Python package read from each holder directly.

**Test.** `OpenBug.ASlowWorkerSlowsOnlyItsOwnPartOfADownload` is expected to fail.

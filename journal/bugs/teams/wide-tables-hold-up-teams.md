# One team's wide tables held up all others

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A team added 250 tables with headers of 400 kB. Another team's lists, loads and submissions timed out, and
etcd grew to 3 GB.

**Cause.** A dataset's record held its header, and quota checks, lists, `health` and the healer read all teams' records.

**Fix.** A header of more than 8 KiB has a key of its own, which only a submission and the search for a lost document read.
Listing an upload counts its parts without reading them.

**Test.** `CatalogTest.ALongHeaderIsKeptOutOfListingsAndEndsWithItsDataset`, and
`test_wide_tables_are_still_compared_by_their_headers`.

**Cost.** A submission reads one more key for each wide dataset. Such a record has the version 3. A wide dataset of an
earlier release keeps its header in its record until that is next changed.

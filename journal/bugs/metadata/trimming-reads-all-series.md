# Looking for epochs to trim read every series

Severity: minor. Fixed in 0.6.0.

**Found by** reading etcd's source.

**Cause.** Twice a second the janitor listed the series' keys that had changed, with `min_mod_revision`. With that filter etcd reads the whole rest of the
range, and applies `limit` only afterwards. So an idle look cost as much as a listing of all runs, and a look at many changes cost that for each page.

**Fix.** A commit leaves a note outside the catalog, and the janitor lists only the notes. It goes through all series, in plain pages, when it first
takes up its duty, after a restore, and when a team is closed or confirmed. One key that every commit rewrites was considered. It would spare only an idle cluster.

**Limits.** `RecordTable` still catches up with that filter, so each of its reads has etcd go through all jobs or all datasets. So do the listings of tokens, attempts and trails. An independent tester (a model) [tried the notes under kills](../../named-runs.md#what-an-independent-tester-a-model-found).

**Test.** `CatalogTest.OnlySeriesWithACommitAreDueButAllAtFirstAndAfterARestore`.

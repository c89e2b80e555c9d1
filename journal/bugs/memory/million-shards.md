# A million shards took a coordinator's memory, and kept `verify` busy for minutes

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** `export` took a coordinator to 1.66 GB, and `verify` had not ended after 100 s. When this was repeated,
the coordinator had 861 MB before the first shard was written, and 1,024 MB after the command was stopped and run again.

**Cause.** Each export kept the manifest as a list and as text, and built sets of the folder's names. Nothing limited how
many ran at once, and each repeated command starts one. `verify` made about five requests for each shard.

**Fix.** An export keeps only the text's hash, and sorted lists of names. A team's exports of over 50,000 shards take turns
at each coordinator. `verify` has up to 4,096 shards summed in one request, and small shards share one read of the rows.

With a million shards, `verify` then took 3 s, and the coordinator peaked at 587 MB, also after a repeated command. That is
one run on a busy machine. It wrote only 2,700 shards, so the peak at the end of such an export was not measured.

**Test.** `tests/cluster/test_many_shards.py`. Its test of `verify` checks the result and not the time, so it also passes
without the fix.

**Cost.** Such an export waits for the team's earlier ones. The requests of `verify` changed, so the command must be of the
workers' release, as before.

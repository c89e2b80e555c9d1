# Manifests of a wide table took all of a coordinator's threads

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** One team fetched the manifests of epochs with 200,000 shards and a header of 400 kB. Another team's loads
and reads waited for minutes.

**Cause.** The header was copied and summed once for each shard.

**Fix.** That is done once for each number of records, and an epoch's shards have at most two.

**Test.** `EpochLayout.AManifestSumsALongHeaderOnce`, which would take hours without the fix.

**Cost.** None.

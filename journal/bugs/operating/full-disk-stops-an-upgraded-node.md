# A node with `--machine` and a full disk did not start after the upgrade

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model), before the release.

**How it showed.** The node ended with "No space left on device" for `settings.json.new`, so its copies could not be reached.

**Cause.** The settings have a new field, which says that `--machine` was given. An earlier release's file lacks it, so the
settings seemed to have changed, and a change must be written.

**Fix.** In a file of an earlier version, that field is no change, and is written with the new version once there is room. Until then
it is taken from the machine's name, which differs from the host's only by that flag.

**Test.** `test_a_named_machine_of_an_earlier_release_starts_on_a_full_disk`.

**Cost.** If the given name is the advertised host itself, the node counts as unnamed until it starts with room. That matters only
to nodes that share a kernel, which then count as one machine.

**What else was weighed.** Only to ignore the failed write would have made every such node count as unnamed.

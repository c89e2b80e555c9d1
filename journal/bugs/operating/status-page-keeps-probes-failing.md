# An open status page kept the probes failing

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model), in a change that had not landed yet.

**How it showed.** With a cache, and `/v1/health` asked once a second, a worker's `/readyz` never passed, so a rollout stood still.

**Cause.** A check for `health` no longer counted as a pass over the files, but the second of rest after it still kept a probe from beginning one.

**Fix.** A probe rests only after a probe's check.

**Test.** `test_a_probe_passes_while_health_is_watched`.

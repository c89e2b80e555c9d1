# One team's silent issuer of keys held up all teams' loads

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** While one root's `credential_process` hung, another team's load from S3 got no turn on the workers.

**Cause.** A unit gives its turn away once its monitor hears that it is held up. Keys were issued on the very event loop that tells the monitor, and other units waited at a mutex.

**Fix.** Each profile's cache renews on a thread of its own. Callers wait for that and keep telling their monitors, which can end the wait. Those that have valid keys do not wait for another caller's renewal.
`Offload` would not do: a cancelled wait would still last as long as the issuer.

**Test.** `test_one_teams_silent_issuer_holds_up_no_other_teams_load`, `KeyCache.AMonitorEndsTheWaitForASilentIssuer`.

**Cost.** One short-lived thread for each renewal.

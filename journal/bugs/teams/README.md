# Lessons: access and quotas

- **A check at the start is not enough.** [Downloads](download-outlives-access.md), [exports](export-outlives-access.md), [queued jobs](queued-job-outlives-unshare.md), [repairs](withdrawn-root-is-still-read.md) and [rebuilds](rebuild-outlives-its-root.md)
  all outlived their right. Long work needs a lease, and a commit must be conditional on what was checked.
- **What is derived from data is data.** [A compression dictionary](shared-epoch-gives-away-dictionary.md) quoted records that the owner had excluded.
- **Names are used again.** A later team got its namesake's [data](team-removal-races.md), [metrics](namesake-sees-metrics.md) and [paths](health-tells-a-later-team.md). Go by ids.
- **Never resolve a path that the team controls.** [A root that was replaced by a link](root-replaced-by-link.md) opened every file.
- **No single clock may judge an expiry.** [One wrong clock](wrong-clock-moves-access.md) extended tokens, so the median decides.
- **The safe choice must be the default.** A node [served plain HTTP](plain-http-by-default.md) without a word.
- **A quota needs one ledger.** There were [three](quota-had-three-ledgers.md). Do not rest it on [the client's report](load-that-reports-no-bytes.md) or [an estimate](quota-passed-by-estimate.md).
  Each stricter count then [charged an honest load](load-charged-for-another.md), so test both directions.
- **Whatever one team can make large, it can use against the others.** That was true of [a pattern](long-pattern-freezes-coordinator.md), [a path](long-path-blocks-mount.md), [a body](json-body-stalls-coordinator.md),
  [a header](wide-tables-hold-up-teams.md) and [a throttled store](throttled-store-holds-up-other-teams.md). Bound it, and keep it off the event loop.
- **Signed addresses belong to a team too.** They passed [its rate](signed-addresses-pass-the-rate.md), and [crowded out those of others](signed-addresses-crowd-out.md).

[The index](../INDEX.md#teams) lists all of this area's entries.

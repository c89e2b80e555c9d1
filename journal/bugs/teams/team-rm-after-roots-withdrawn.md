# `team rm` missed other teams' epochs once the roots were withdrawn

Severity: minor. Not changed.

**Found by** an independent tester (a model), by reading.

**How it showed.** The team can be removed without a word about those epochs.

**Cause.** The check was skipped for a team without roots.

**What was tried.** Always making the check was taken back. The withdrawal has already ended those epochs' rebuilds, on purpose, and it is the only way to remove such a team without removing
other teams' epochs. By reading, adding the team again with its root brings the rebuilds back.

# A rollback of all of etcd's disks brought back withdrawn access

Severity: leak. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** All three folders were put back from snapshots. A revoked token and an ended share worked until the workers were up, and the token removed an epoch. `health` passed afterwards.

**Cause.** Nothing outside etcd knew how far it had got.

**Fix.** The folders of coordinators and workers keep a milestone, and metadata that lacks one closes the teams before it accepts a token. [Metadata that goes back in time](../../going-back-in-time.md) has the design, its cost, and what cannot be noticed.

**Test.** `tests/faults/test_rollbacks.py`, for etcd's folders and for whole hosts, `history_test.cc`, and the simulator's `Rollback` suite.

# A drained host took data again, and left with the only copies

Severity: loss. Fixed in 0.5.0.

**Found by** an independent tester (a model), in [the fix that keeps a host for drains](host-leaves-under-drains.md). No release had this rule.

**How it showed.** A drained host stayed for three other drains. Its `eshuf node` was paused for 13 s, so its notice lapsed, and the others drained onto its worker. It then left, and the dataset was lost.

**Cause.** A host never looked at its own drain again, however long it stayed.

**Fix.** It looks again before it leaves. If it is no longer drained, it drains and stays anew.

**Test.** `test_a_drained_host_takes_no_last_copy_away`.

**Cost.** A drained host can use its whole notice if no coordinator can confirm the drain any more.

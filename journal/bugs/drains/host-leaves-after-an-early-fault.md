# A host left under drains if a fault began just before its SIGTERM

Severity: loss. Fixed in 0.5.0.

**Found by** an independent tester (a model), in [the fix that keeps a host for drains](host-leaves-under-drains.md). No release had this rule.

**How it showed.** With one of three hosts down, a second left while drains needed its etcd. The notices ran out, and the dataset was lost.

**Causes.**

1. Its coordinator forgot a node after 5 s of silence, unless that node's notice had already arrived.
2. A coordinator that hung from before the signal freed the host after 15 s.
3. A coordinator that restarted had only 5 s to hear the others again.

**Fix.** A coordinator remembers each node for 30 s. A silent coordinator frees its host only if the whole cluster stops, and one that answers again has 30 s to hear the others.

**Tests.** `test_a_host_stays_for_a_drain_that_it_hears_of_late` and `Stopping.AHostThatCannotLearnOfDrainsStays`. The third case was [only partly fixed](host-misses-a-restart.md), which its test showed.

**Cost.** A host with a broken coordinator uses its whole notice. One whose coordinator missed an answer, or beside a node that has just died, stops up to 30 s later.

# A host left undrained, and its last word was `node_drained`

Severity: minor. Fixed in 0.5.0.

**Found by** an independent tester (a model). No release had this rule.

**How it showed.** A host in maintenance had notice, and stayed for another node's drain. The maintenance ended, no successor came, and its notice ran out. It did not log `drain_given_up`.

**Cause.** A host looked at its own drain again only when it was free to go, and not at the end of its notice or in a stop of the whole cluster.

**Fix.** It looks in those cases too.

**Test.** `Stopping.AHostSaysSoIfItLeavesUndrainedAfterAll`. The look in a stop of the whole cluster has no test of its own.

**Cost.** In such a stop, a host whose drain no coordinator can confirm any more logs `drain_given_up`, and first waits a minute if it was not signalled with most hosts.

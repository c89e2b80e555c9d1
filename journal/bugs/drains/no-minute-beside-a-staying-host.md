# Nodes gave no minute to a host that had been signalled long before them

Severity: loss. Fixed in 0.5.0.

**Found by** an independent tester (a model). No release had this rule.

**How it showed.** The only host was being restarted, and stayed for one drain. 15 s later the other workers had notice, and gave up at once. The host and their successors were up 10 s after that, but the dataset was lost.

**Cause.** A node took a farewell that it heard soon after its own signal for a host that was signalled with it. But a host that [stays for drains](host-leaves-under-drains.md) says farewell for up to its whole notice.

**Fix.** A farewell says how long ago its host was signalled. A node gives up at once only if most hosts were signalled within 5 s of it, as the manual says.

**Test.** `Stopping.ANodeThatIsSignalledLongAfterAHostThatStaysGivesItAMinute`.

**Cost.** A stop whose signals are spread over more than 5 s more often takes a minute.

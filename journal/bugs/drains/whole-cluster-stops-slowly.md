# Stopping the whole cluster took the whole notice, and a host's restart ended notices

Severity: loss. Fixed in 0.5.0.

**Found by** independent testers (models), after [the fix for notices that were given up](notice-given-up-for-a-guess.md). No release had the first.

**How it showed.** Nodes ran for 14 minutes if one was signalled 8 s late, or if the metadata hosts lacked `--drain-on-term`. And while all workers had notice, a restart of the only
metadata host made them stop undrained.

**Cause.** Only a coordinator could say that all were stopping. So nobody could once the hosts had gone, and a host that would be back at once said it too.

**Fix.** There is one rule: a node gives up only if the last word of most hosts was a farewell, and every other host and worker has had notice or has been silent for 30 s. A node that drains follows every coordinator while it runs. A
host says farewell with or without the flag, and names the workers that still stay, which a node then asks itself. A node that was not signalled within 5 s of the hosts gives them a minute to come back.
A host waits for the drains of others, unless most hosts stay and all members of etcd vote.

**Tests.** `sim/stopping_test.cc` draws the order and times of the signals, with dead machines and with hosts that do not drain. `tests/operating/test_notices.py` has the cases on real processes, also with
a SIGTERM that reaches every child. `Notice.WaitsForASuccessorWhenAllWorkersHaveIt` gives its host 10 s again.

**Cost.** Each node asks each coordinator twice a second, as each worker does. A metadata host without the flag takes up to 5 s to stop if any node has it, or if its coordinator is down. A stop takes up to 90 s if its signals were far apart, and 30 s if a machine has just died, or stopped unheard.

**What no rule can tell apart.**

- A script that stops the hosts, and then waits for each node before it signals the next, looks like one machine's notice while the hosts are down. Each such node uses its whole notice.
- Notice to all workers, with the hosts stopped within 5 s of it or away for over a minute, looks like a stop of the cluster. Those nodes stop undrained.
- Hosts that were killed, or got SIGINT, look like hosts that crashed.

**What failed.** At first a host left 2 s after its own coordinator's first farewell. When the children got the signal too, the restarted coordinators answered one node too late, and it waited
for its whole notice. A host now stays until each node that is asking has confirmed the farewell.

An independent tester (a model) then lost data in two ways with the first form of the rule, which no release had. A worker or host that missed one question counted as stopped, so a pause of 4 s
ended notices. And a host left while another's coordinator answered, although that one's etcd hung. The tester also showed that a coordinator which started without a quorum wiped the news of a maintenance.

**Still open.** A node that has started since the hosts stopped, or was paused through their farewell, uses its whole notice. The first also knows no id by which to tell its workers, so it holds up all others.
No data is at risk, and SIGINT ends it. `tests/open/test_open_stopping.py` is expected to fail.

**One more.** With a dead host and a dead worker, the two waits of 30 s came one after the other, which `Stopping.NodesThatAreSignalledTogetherStopInSeconds` showed.
Workers are now asked as soon as most hosts have said farewell.
That uncovered another: the first nodes to learn of the stop left at once, and the rest waited 30 s for them. They now stay one more second.

**Closed** when [the farewells were deleted](../../saying-stop.md).

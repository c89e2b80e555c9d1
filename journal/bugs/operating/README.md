# Lessons: health, starting and upgrading

- **`health` must try what clients do.** Heartbeats passed beside [a blocked port and lost large packets](health-passes-beside-network-faults.md). Certificates took four fixes,
  for [their end](expired-certificate-passes-health.md), [their start](health-with-certificate-not-yet-valid.md), [their chain](health-with-unusable-certificate.md) and [the kind of name](certificate-with-address-as-name.md).
- **Scripts act on a pass at once, so it must be newer than the question.** It came from [a shared look](health-from-before-a-restart.md), and from [a report for fewer copies](health-passes-after-copies-are-raised.md).
- **"Could not look" is not "nothing is wrong".** [An unreadable list](lost-document-counts-as-whole.md) counted no losses, and [slow checks](health-drops-slow-checks.md) were dropped with their findings.
- **A rule for placing work is no rule for reporting.** Disks count as hung only while most others do not, so `health` [passed when most hung](health-passes-while-most-disks-hang.md).
- **Test the alerts as well as the metrics.** Some could not fire: for [lost metadata](lost-metadata-has-no-critical-alert.md), [a full coordinator](health-misses-a-full-coordinator.md) and [another release](other-release-is-not-counted.md).
- **An old program will meet new data.** Each of its roles needs a version that stops it: [the launcher](old-release-runs-on-new-folders.md) and [the janitor](old-coordinator-becomes-janitor.md) had none.
  [A new file](folder-gained-a-file-without-a-version.md) is a new version too.
- **An upgrade cannot recover what was never stored.** Drains by name were [lost](upgrade-undrains-renamed-workers.md) or [inherited](old-drain-inherited.md), and a bare count [invented machines](upgrade-after-restart-invents-machine.md). Store ids.
- **A node must start [on a full disk](full-disk-stops-an-upgraded-node.md),** since its copies are needed most then. It should [take its ports](up-on-a-copied-folder.md) before it starts anything.
- **A library's assertions are part of what a stranger can reach.** [A URL](url-aborts-server.md) and [a body in pieces](chunked-body-aborts-server.md) each aborted any server. Fuzz with split input.

[The index](../INDEX.md#operating) lists all of this area's entries.

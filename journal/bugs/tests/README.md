# Lessons: tests

- **Wait for the very state that the test relies on.** Tests waited for [a file that was not yet whole](test-waits-for-part-of-a-list.md), for [workers but not etcd](tests-run-ahead-of-etcd.md), and for [a line of the log](tests-fail-on-a-busy-host.md).
  Run a new test on a busy machine.
- **Do not match English.** One test [found "hang" in "changed"](test-takes-changed-for-hang.md).
- **If a test needs an event, make it happen.** Chance left out [an early read](fault-test-without-an-early-read.md), and gave [the fuzzers](unseeded-fuzzers.md) a different verdict now and then.
- **Test within what the manual promises.** One test had [disks far below the advised size](test-of-room-for-rebuilds-relied-on-chance.md), and others [waited for what rightly waits](test-waits-for-teams-that-wait.md).
- **Keep each excuse as narrow as its fault.** One wrong clock [turned off all checks of expiry](expiry-unchecked-under-clock-faults.md), and a weakened check [hid a real bug](../jobs/commit-counts-unlisted-copies.md).
- **Tests lose their power as the code changes.** [The simulator](planted-drain-not-noticed.md) and [the crowd test](crowd-test-misses-its-bug.md) stopped catching their planted bugs, so run those again.
- **See a new test fail.** First tests passed without the fix for [a dead disk](../loads/load-counts-dead-disk.md), [a failing disk](../healing/failing-disk-still-counts.md) and [a slow holder](../outputs/reader-stays-with-slow-holder.md).
- **Tests share a process and a machine.** They have shared [a fixture's name](fixture-made-twice.md) and [a signal handler](tests-inherit-a-signal-handler.md), and [a process id](teardown-kills-a-stranger.md) can pass to a stranger.

[The index](../INDEX.md#tests) lists all of this area's entries.

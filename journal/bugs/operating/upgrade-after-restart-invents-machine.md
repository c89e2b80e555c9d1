# An upgrade soon after a restart of 0.2.0 invented a silent machine

Severity: failure. Fixed in 0.4.0.

**Found by** an independent tester (a model).

**How it showed.** 0.2.0 was restarted with a drained worker that still ran, and upgraded within ten minutes. In five runs of seven,
`health` then failed with "silent workers: unheard-4".

**Cause.** At its start, 0.2.0 can count the drained machine. The count was then newer than the drain, so the upgrade
[took it for one that leaves that machine out](upgrade-after-drain-invents-machine.md).

**Fix.** Any machine may fill a place of the count, drained or not. The places of one dataset's holders are kept for those very workers,
so a drained machine cannot hide an absent one whose copies are owed.

**Tests.** `test_a_count_that_includes_a_drained_machine_invents_none`, the test that a drained machine hides no absent one, and
`Healing.TheMachinesAndDrainsOfAnEarlierReleaseStillCount`. The last two now load a dataset first. Without one, the metadata of an absent
machine and of an invented one are the same, and the first two tests contradicted each other.

**Limits.** A drained machine that still runs can hide an absent one from `health`, if enough others are there for all copies, or if the
cluster has no dataset. It is then like a machine that has not joined yet.

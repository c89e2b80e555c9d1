# An upgrade soon after a restart of 0.2.0 invents a silent machine

**Found by** an independent tester (a model).

**How it shows.** 0.2.0 is restarted with a drained worker that still runs, and upgraded within ten minutes. In five runs of seven,
`health` then failed with "silent workers: unheard-4". Draining that name ends it.

**Cause.** At its start, 0.2.0 can count the drained machine. The count is then newer than the drain, so the upgrade
[takes it for one that leaves that machine out](upgrade-after-drain-invents-machine.md).

**Why it is open.** The metadata is the same as when a machine is really absent, and forgetting that one would let loads settle for fewer
copies. The steps of the upgrade now say how to avoid it, and how to end it.

**Test.** `test_a_count_that_includes_a_drained_machine_invents_none` in `tests/open/test_open_restores.py`, which is expected to fail.

# An upgrade just after a drain invents a silent machine

**Found by** an independent tester (a model).

**How it shows.** 0.2.0 is stopped right after `drain`, before it has lowered its count of machines. After the upgrade
all workers return, but `health` fails with "silent workers: unheard-3", and on three machines loads wait for it. `eshuf
drain unheard-3` ends that.

**Cause.** Each machine that 0.2.0 counted gets a stand-in until a worker takes its place, and `WithMembers` let no
draining worker do so.

**Fix.** The revisions in etcd tell which drains the count already leaves out. The first register lists those names, and every other
worker may take a stand-in's place. This also mends a machine with one drained worker, which took no place if that one was heard first.

**Tests.** `test_an_upgrade_just_after_a_drain_invents_no_machine` and the test after it in `tests/operating/test_upgrade.py`. They write
the count and the drain as 0.2.0 did, in both orders.

**Limits.** If the healer converts a drain before the register is first written, its age is unknown, and the stand-in stays.

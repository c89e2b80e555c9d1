# An upgrade just after a drain invents a silent machine

**Found by** an independent tester (a model).

**How it shows.** 0.2.0 is stopped right after `drain`, before it has lowered its count of machines. After the upgrade
all workers return, but `health` fails with "silent workers: unheard-3", and on three machines loads wait for it. `eshuf
drain unheard-3` ends that.

**Cause.** Each machine that 0.2.0 counted gets a stand-in until a worker takes its place, and `WithMembers` lets no
draining worker do so.

**Fix.** None yet: it is open.

**Test.** `test_an_upgrade_just_after_a_drain_invents_no_machine` in `tests/open/test_open_nodes.py`, which is expected
to fail. It writes the count and the drain as 0.2.0 did.

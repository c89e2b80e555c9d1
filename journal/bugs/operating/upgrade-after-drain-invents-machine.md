# An upgrade just after a drain invents a silent machine

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it shows.** 0.2.0 is stopped right after `drain`, before it has lowered its count of machines. After the upgrade
all workers return, but `health` fails with "silent workers: unheard-3", and on three machines loads wait for it. `eshuf
drain unheard-3` ends that.

**Cause.** Each machine that 0.2.0 counted gets a stand-in until a worker takes its place, and `WithMembers` let no
draining worker do so.

**Fix.** The revisions in etcd told which drains the count already left out. That guess [had a hole](upgrade-after-restart-invents-machine.md),
and is gone.

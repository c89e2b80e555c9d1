# A replaced host could leave one process running

Severity: minor. Fixed in 0.3.0.

**Found by** a developer (a model), when a test failed on a busy machine.

**How it showed.** A node logged `node_replaced`, but its etcd member went on, and so could have evicted its replacement.

**Cause.** A node finds its processes by their locks. The replacement had just ended that member, the node had started it again, and it
had no lock yet.

**Fix.** After stopping the holders of locks, the node kills the children that are left.

**Test.** `test_a_replaced_host_also_ends_a_process_that_has_no_lock_yet` in `tests/operating/test_networks.py`.

**Cost.** None.

**The test raced once.** It removed etcd's lock as soon as any process was named etcd, which the check of etcd's version also is. It now waits for the lock too.

# A node that restarts at once after `kill -9` can find its port in use

Severity: failure. Fixed in 0.3.0.

**Found by** a developer (a model), while fixing another bug.

**How it shows.** The new node exits with "Address already in use". With 1,500 connections open to its coordinator, that
happened in more than half of the restarts on a busy machine, and with none it did not. A later start works.

**Cause.** A new node waits for the old one's children by their locks. A dying child loses its lock before the kernel has
closed its sockets, so the node saw nobody to wait for.

**Fix.** A node whose folder has been used before gives its ports 5 s to come free.

**Test.** `test_a_node_starts_at_once_after_it_was_killed` and `test_a_node_that_starts_again_waits_for_its_port` in
`tests/cluster/test_restarts.py`.

**Cost.** Such a node reports a port that is really taken, or a bad certificate, 5 s later.

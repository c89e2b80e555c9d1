# A node that restarts at once after `kill -9` can find its port in use

**Found by** a developer, while fixing another bug.

**How it shows.** The new node exits with "Address already in use". With 1,500 connections open to its coordinator, that
happened in more than half of the restarts on a busy machine, and with none it did not. A later start works.

**Cause.** A new node waits for the old one's children by their locks. It seems that a dying child loses its lock before
the kernel has closed its sockets, so the node sees nobody to wait for.

**Fix.** None yet: it is open.

**Test.** `test_a_node_starts_at_once_after_it_was_killed` in `tests/open/test_open_nodes.py`, which is expected to
fail. It depends on a race, so it may pass.

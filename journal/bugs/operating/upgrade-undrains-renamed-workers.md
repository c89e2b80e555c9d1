# An upgrade undrained the workers that it renamed

Severity: loss. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** Three machines were drained under 0.2.0. The upgrade gave them certificates, and with those a node is
named by its host instead of its address. They took data again, and three new datasets were lost when they were switched
off.

**Cause.** 0.2.0 kept a drain under the worker's name, and the new release looked for it among today's names.

**Fix.** When a node's name changes, `settings.json` keeps the first one. The worker tells it in its heartbeats, and a
drain by name goes by that.

**Test.** `test_a_drain_of_an_earlier_release_follows_a_node_to_a_new_name` in `tests/cluster/test_launch.py`.

**Left.** A node that an earlier build of 0.3.0 has already renamed no longer knows its first name. Drain it again.

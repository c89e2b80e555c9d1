# With `file_system` sharing and spawned workers, a loaded state applied to every later loop

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** Three loops of a plain `DataLoader` gave 7, 7 and 7 batches, for 7, 10 and 10, without an error.

**Cause.** A spawned worker has the default strategy. Sharing its counters again copied them, which cut them off from the parent's.

**Fix.** Memory that is shared is left alone, and datasets share a piece only with those made under the same strategy.

**Test.** `test_spawned_workers_use_a_state_up_under_another_sharing_strategy` in `tests/trainers/test_plain_use.py`.

**Cost.** Nothing.

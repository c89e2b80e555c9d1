# Lessons: memory and descriptors

The records always had a budget. What passed the limit was everything around them.

- **Lists grow with the input.** Those of [files](shuffle-passes-its-memory.md), [blocks](many-blocks-in-one-task.md), [blobs](listing-many-blobs-aborts-a-worker.md), [shards](million-shards.md) and [strays](strays-of-a-large-load.md)
  each took a process past its memory. Page them, or charge them to the budget.
- **Count before you hold.** `shuffle` [passed its limit before it refused](listing-passes-memory.md). Each [second copy](many-tars-pass-memory.md) of a list counts too.
- **Stored size does not bound decoded size.** [Nulls](parquet-nulls-pass-the-memory.md) take a byte in a row and far more in Arrow, and [a dictionary](large-categorical-passes-memory.md) was counted by its values.
- **Add the parts up, and measure the libraries.** [Mixed work](mixed-work-passes-memory.md) passed the limit although each kind fitted. [A stalled TLS download](tls-downloads-pass-memory.md) took five times what was allowed for.
- **An estimate that is too high is a bug too.** It [refused inputs that fit](memory-refused-too-soon.md). Run at exactly the figure that a refusal names.
- **Data outlives the workers that it was cut for.** After `--memory` was lowered, [keys](keys-after-lower-memory.md) and [long records](in-place-records-after-lower-memory.md) no longer fitted.
- **Descriptors are a budget like memory.** [Idle connections](idle-connections-take-descriptors.md) and [scratch files](runs-use-up-descriptors.md) used them up, and the lack then [looked like a failing disk](few-descriptors-stall-workers.md).
- **Ask what the process may use,** and not what the machine has: [its cgroup](cgroup-limits-ignored.md) and [its cores](verify-ignores-cpu-limits.md).

[The index](../INDEX.md#memory) lists all of this area's entries.

# A plain loader's persistent workers read all records on every rank

Severity: wrong answer. Fixed in 0.6.0.

**Found by** a review of the project's own records (by a model).

**How it showed.** They had begun before the process group, without `RANK` and `WORLD_SIZE`.

**Cause.** No code of eshuf runs in the rank's process when such a loader begins a loop. [An earlier fix](persistent-workers-keep-old-rank.md) had gone with its socket.

**Fix.** A worker that knows no group looks for the threads of gloo or NCCL in its parent, and refuses. That needs Linux, and was tried only with gloo. Refusing every second loop would have broken programs of one process.

**Test.** `test_persistent_workers_from_before_the_process_group_are_refused`.

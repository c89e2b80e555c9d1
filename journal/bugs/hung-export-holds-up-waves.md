# An export that hangs holds up jobs in waves (open)

**Found by** an independent tester (a model).

**How it shows.** An export's writes hang, and another team's job of 200 MB stays at 0%, without a word, until the folder answers. The write is given up after two minutes.

**Cause,** from reading. The export keeps a few MB at the bottom of the worker's pool, and an order task in waves needs exactly that place.
[An export that stands still](hung-folder-stops-neighbours.md) gives up its turn, but not its memory. On a worker that writes four shards at once, two such exports also use up all the extra turns.

**Not fixed,** and no fix has been tried.

**Test.** `test_a_hanging_export_delays_no_job` is expected to fail.

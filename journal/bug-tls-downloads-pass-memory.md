# Stalled TLS downloads took a worker past its memory

**Found by** an independent tester (a model).

**How it showed.** As many downloads as a worker admitted stalled over TLS while jobs ran. A worker of 96 MB peaked at 98
to 100 MB in each of six runs. In one of 128 MB, allocations failed.

**Cause.** The limit on downloads was the same with TLS, where a stalled one keeps about 33 kB of the heap and not 8 kB.
That is over a fifth of `--memory`, and the heap has a tenth.

**Fix.** A worker admits only as many downloads as its heap can hold. Without TLS the number is as before.

**Test.** `test_stalled_tls_downloads_keep_a_worker_within_its_memory`.

**Cost.** With TLS a worker of 64 MB serves 156 downloads at once and not 416, and further ones get a 503 with
`Retry-After`. Smaller TLS records did not help. Taking the memory from the tasks instead would have cost such a worker
over a third of its task memory, also while nobody reads.

# Stalled TLS downloads take a worker past its memory

**Found by** an independent tester (a model).

**How it shows.** As many downloads as a worker admits stall over TLS while jobs run. A worker of 64 MB peaked at 61 to
65 MB. One of 96 MB peaked at 98 to 100 MB in each of six runs. One of 128 MB reached 132 MB in one run; in another its
allocations failed, and a job had not committed after two minutes.

**Cause.** `kMemoryPerRead` is the same with TLS, which costs about 25 kB more for each stalled download. Smaller TLS
records were tried and did not help. Fewer downloads under TLS should, but would lower the number that the manual
promises.

**Fix.** None yet: it is open.

**Test.** `test_stalled_tls_downloads_keep_a_worker_within_its_memory` in `tests/open/test_open_memory.py`, which is
expected to fail. It depends on a peak of memory, so it may pass.

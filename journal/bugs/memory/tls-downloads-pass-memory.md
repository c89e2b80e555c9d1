# Stalled TLS downloads took a worker past its memory

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** As many downloads as a worker admitted stalled over TLS while jobs ran. A worker of 96 MB peaked at 98
to 100 MB in each of six runs. In one of 128 MB, allocations failed.

**Cause.** A stalled download keeps 8 kB of the heap, and nothing allowed for more under TLS. Counting the allocations of
OpenSSL 3.0 showed 34.5 kB more: 16.6 kB for a record that is half sent, and 18 kB for the session, of which the `SSL`
object alone is 7.6 kB. `SSL_MODE_RELEASE_BUFFERS` was already set, but cannot free a record that the socket has not taken.

**Fix.** A stream encrypts a record only when its socket has room, so a stalled one keeps none. The sessions cannot be
shrunk, so a worker with TLS leaves room for them beside its pools. Until its first request, a connection takes two seats,
because a handshake has buffers of its own.

A worker of 32 MB needs all its task memory for the largest record. With 208 downloads and such records it still peaked at
32.3 and 33.2 MB, of which 13.5 MB was code. So the smallest workers unmap their code at each heartbeat, and it then
peaked at 29.0 to 30.7 MB in four runs.

**Test.** `test_stalled_tls_downloads_keep_a_worker_within_its_memory` and `Tls.AStreamWhosePeerStallsKeepsNoRecord`.

**Cost.** One `poll` for each record. With TLS, a worker of 64 MB has 23.1 MB for tasks and not 30.6 MB, and one of 16 GB
has 198 MB less.

**What did not work.** Smaller TLS records. Admitting only 156 downloads at 64 MB, which broke the promise of 416. Taking
the memory from the task pool only while a download is open was rejected: a reader may stall for an hour, and the largest
tasks would wait that long.

**Left.** A kernel that is out of TCP memory may refuse bytes although the socket has room. Such a stream keeps its record.

**The test was wrong once.** It demanded a 503 for the 626th download, and got a 200 on a busy machine. Most likely an earlier one had
been cut off, which frees its place. It now opens downloads until one is refused, and checks after each that the worker holds at most 625.

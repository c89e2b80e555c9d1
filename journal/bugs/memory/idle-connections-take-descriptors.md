# Idle connections took a server's last descriptors

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** Under a limit of 1,024 descriptors, 1,200 connections that sent nothing stopped a coordinator, or a
worker, until they timed out.

**Cause.** The HTTP server's limit of connections ignored the process's limit, and the record port had none.

**Fix.** Both ports have a number of seats that follows from the process's limit, and share one way of evicting the longest
idle connection (`runtime/net/connection_limiter.h`). On the record port a connection needs a seat only until it has shown a pass.

**Test.** `test_idle_strangers_leave_a_server_its_descriptors`.

**Cost.** With a hard limit below 20,000 descriptors, fewer requests can be open. A process takes up to 1,500 handshakes at a
time.

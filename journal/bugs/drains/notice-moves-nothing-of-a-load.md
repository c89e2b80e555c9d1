# A notice moved nothing of a running load

Severity: loss. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** Three machines left in turn during a long load from a pipe. Each waited for the load to end and gave up, and
the load failed.

**Cause.** No document lists the blocks of a load until it ends, and the healer copied only what is listed.

**Fix.** The healer asks draining workers for the blocks of running loads, and copies them. Before it seals its part, a client
whose holders have left looks for those copies, and has their workers sign for them. A notice waits for a load only until the
client must have heard of it, which takes 35 s.

**Tests.** `test_nodes_hand_over_the_blocks_of_a_load_from_a_pipe`.

**Cost.** The healer takes stock every half second in the first 35 s of a drain. A shorter notice saves the blocks, but still logs
`drain_given_up`. The healer cannot tell a cache's load from others, so those blocks get all copies until the load ends. Copies
that a load loses without a notice are [made again by its client](../loads/piped-load-mends-only-at-its-end.md).

**What else was tried or weighed.** Mending in the client would hear of a notice up to 30 s late, and never while the client is
paused.

# A trainer beside a hung disk could download no shard

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** One disk of five hung, and all its copies were healed. `curl` on that machine was sent to the same worker at each retry.

**Cause.** A worker on the reader's machine was chosen whatever its disk did. See [the same in exports](hung-disk-stops-exports.md).

**Fix.** A worker that is stuck serves only bytes that have no other live holder. Lists of segments name holders by the same rule.

**Test.** `test_no_download_is_sent_to_a_worker_whose_disk_hangs` in `tests/faults/test_stuck_workers.py`. Its workers share the reader's
address. The case of a reader with an address of its own was run with the tester's script, in network namespaces.

**Cost.** Such a download crosses the network once more.

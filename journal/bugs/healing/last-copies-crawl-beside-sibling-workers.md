# With several workers on a machine, last copies crawl beside large jobs

Severity: loss. Open.

**Found by** an independent tester (a model), on real processes with capped links.

**How it shows.** Six machines of 12 Mbit/s have four workers each and run two large jobs. Two machines are lost. The last copies took over 40 s in 3 of 3 runs, and a third loss after 40 s destroyed blocks.
They took under 20 s with one worker on each machine, and under 15 s with four and no job.

**Cause,** from reading. Each worker has a `LinkShare` of its own, but the link is the machine's. A worker that sends or takes no last copy pulls and serves at its full width.
The copier's gates are by worker too, so third copies run beside the last ones.

**A possible fix.** Tell all workers of a machine the most urgent class on its link, and key the gates by machine.

**Test.** `test_jobs_make_way_for_last_copies_on_machines_with_several_workers` is expected to fail. With one worker on each machine it passes.
